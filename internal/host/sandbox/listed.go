package sandbox

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// listedOnlyMode is that of [furnished] from version 6 on. Such a root sees only what is listed of the host's /etc and /opt.
// The programs in an older one may depend on the rest. A mode costs a restore no further block from the store.
// With optBit it sees all of /opt, whoever has forked or imported it since.
const listedOnlyMode, optBit fs.FileMode = 0o400, 0o040

// viewBy settles what the root sees, given the mode of [furnished].
func (a *assembly) viewBy(mode fs.FileMode) {
	if a.listedOnly = mode&^optBit == listedOnlyMode; a.Opt || mode&optBit != 0 {
		a.Show = append(a.Show, "/opt")
	}
}

// listedEtc matches the names in /etc that the system's own programs and libraries need. [survey] still hides secrets among them.
var listedEtc = strings.Fields(`
	hostname hosts resolv.conf host.conf gai.conf nsswitch.conf networks netconfig protocols services rpc ethertypes bindresvport.blacklist iproute2
	passwd group shadow subuid subgid shells skel login.defs adduser.conf deluser.conf pam.conf pam.d security authselect sudo.conf libaudit.conf
	os-release lsb-release debian_version system-release redhat-release fedora-release centos-release alpine-release
	ld.so.cache ld.so.conf ld.so.conf.d alternatives mtab localtime timezone locale.alias locale.conf locale.gen
	ssl pki ca-certificates ca-certificates.conf crypto-policies gnutls gcrypt pkcs11 ssh
	profile profile.d bash.bashrc bashrc bash_completion bash_completion.d zsh fish inputrc terminfo vim vimrc nanorc emacs screenrc tmux.conf
	apt dpkg debconf.conf ucf.conf dnf yum yum.conf yum.repos.d rpm
	gitconfig wgetrc npmrc pip.conf uv conda gemrc maven perl python[0-9] python[0-9].[0-9]* pypy3 php R erlang mono dotnet .java java java-[0-9]* gdb
	magic magic.mime mime.types mailcap manpath.config groff xml sgml papersize libpaper.d texmf ghostscript ImageMagick-[0-9] libreoffice matplotlibrc mke2fs.conf xattr.conf
	fonts X11 xdg gtk-[0-9].0 glvnd vulkan dbus-1 dconf pulse alsa chromium chromium.d firefox firefox-esr
	default/locale default/useradd default/nss
	cron.d/ cron.daily/ init.d/ rc.d/init.d/ rc[0-6S].d/ logrotate.d/ opt/ sysctl.d/ tmpfiles.d/ systemd/system/ systemd/user/`)

// unlisted returns the host's paths below dir that match none of the patterns, and lead to no match.
// A pattern that ends in a slash shows an empty directory.
func unlisted(dir string, patterns []string) (paths []string) {
	// Most patterns begin with a plain name, and to match each against each name takes milliseconds.
	plain, wild := map[string][]string{}, []string(nil)
	for _, pattern := range patterns {
		if first, _, _ := strings.Cut(pattern, "/"); strings.ContainsAny(first, `*?[\`) {
			wild = append(wild, pattern)
		} else {
			plain[first] = append(plain[first], pattern)
		}
	}
	for _, name := range namesIn(dir, ".") {
		var whole bool
		var deeper []string
		for _, pattern := range slices.Concat(plain[name], wild) {
			first, rest, more := strings.Cut(pattern, "/")
			if matched, _ := filepath.Match(first, name); matched && more {
				deeper = append(deeper, rest)
			} else if matched {
				whole = true
			}
		}
		switch path := dir + "/" + name; {
		case whole:
		case deeper == nil:
			paths = append(paths, path)
		default:
			paths = append(paths, unlisted(path, deeper)...)
		}
	}
	return paths
}

// unshown returns what a root with [listedOnlyMode] must not see of source, which lies under its overlay on dir.
func (a *assembly) unshown(dir, source string) []string {
	if !a.listedOnly || dir != "/etc" && dir != "/opt" || within(dir, a.Show) {
		return nil
	}
	var patterns []string
	if dir == "/etc" {
		patterns = slices.Clone(listedEtc)
	}
	for _, path := range below(dir, a.Show) {
		patterns = append(patterns, strings.TrimPrefix(filepath.Clean(path), dir+"/"))
	}
	return unlisted(source, patterns)
}

// seesNothingOf reports whether all of a system directory is unlisted, and so is what the host puts there later.
func (a *assembly) seesNothingOf(dir string) bool {
	return a.listedOnly && dir == "/opt" && !within(dir, a.Show) && len(below(dir, a.Show)) == 0
}
