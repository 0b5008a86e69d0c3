package sandbox

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// hidden matches what names the host or grants access, even if others may read it.
var hidden = []string{
	"/etc/stet", "/usr/local/etc/stet", "/etc/machine-id", "/etc/environment", "/etc/environment.d",
	"/etc/shadow*", "/etc/gshadow*", "/etc/fstab", "/etc/crypttab", "/etc/krb5.keytab", "/etc/netrc",
	"/etc/ssh/ssh_host_*", "/etc/ssl/private", "/etc/pki/tls/private", "/etc/letsencrypt", "/etc/wireguard",
	"/etc/apt/auth.conf", "/etc/apt/auth.conf.d", "/etc/docker", "/etc/kubernetes", "/etc/rancher", "/etc/cloud",
	"/etc/boto.cfg", "/etc/*.key", "/etc/*/*.key",
}

// suspect matches the settings of package tools, which are hidden if they hold a credential.
var suspect = []string{
	"/etc/apt/apt.conf", "/etc/apt/apt.conf.d/*", "/etc/apt/sources.list", "/etc/apt/sources.list.d/*",
	"/etc/yum.conf", "/etc/yum.repos.d/*", "/etc/dnf/dnf.conf",
	"/etc/npmrc", "/usr/etc/npmrc", "/usr/local/etc/npmrc", "/usr/lib/node_modules/npm/npmrc", "/usr/local/lib/node_modules/npm/npmrc",
	"/etc/pip.conf", "/etc/xdg/pip/pip.conf", "/usr/pip.conf", "/etc/uv/uv.toml", "/etc/conda/.condarc", "/etc/conda/condarc",
	"/etc/gitconfig", "/etc/wgetrc", "/etc/gemrc", "/etc/maven/settings.xml", "/etc/profile.d/*", "/usr/local/go/go.env",
}

// secretWords are words for a secret, in lower case.
var secretWords = []string{"_auth", "token", "passw", "secret", "authorization", "apikey", "api_key", "api-key"}

// isCredential reports whether a line is no comment, and has a user in a URL or one of secretWords.
// A regular expression for that took a third of each survey.
func isCredential(line string) bool {
	line = strings.ToLower(strings.TrimLeft(line, " \t"))
	if strings.HasPrefix(line, "#") || strings.HasPrefix(line, ";") {
		return false
	}
	for _, rest := range strings.Split(line, "://")[1:] {
		if end := strings.IndexAny(rest, "@/ \t\r\n\f"); end >= 0 && rest[end] == '@' {
			return true
		}
	}
	return slices.ContainsFunc(secretWords, func(word string) bool { return strings.Contains(line, word) })
}

// walked are the directories whose private files are hidden as well as unreadable,
// so that tools can create their own, such as dpkg's locks.
var walked = []string{"/etc", "/var/lib/dpkg", "/var/lib/rpm"}

// private reports whether others may not read a file, or list and enter a directory.
func private(mode fs.FileMode) bool {
	return mode&0o004 == 0 || mode.IsDir() && mode&0o001 == 0
}

// survey lists the secrets in the host's system directories.
func survey() (paths []string) {
	for _, pattern := range slices.Concat(hidden, suspect) {
		matches, _ := filepath.Glob(pattern)
		for _, path := range matches {
			if slices.Contains(hidden, pattern) {
				paths = append(paths, path)
			} else if holdsCredential(path) {
				paths = append(paths, path)
			}
		}
	}
	for _, dir := range walked {
		// What cannot be examined is left to the inner overlay, which refuses to read it.
		_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
			if err != nil || e.Type() == fs.ModeSymlink {
				return nil
			}
			if info, err := e.Info(); err == nil && private(info.Mode()) {
				paths = append(paths, path)
			}
			if e.IsDir() && (path == "/var/lib/dpkg/info" || slices.Contains(paths, path)) {
				return fs.SkipDir // dpkg's thousands of file lists are all public
			}
			return nil
		})
	}
	return paths
}

// withTargets adds to paths where each of them leads through links, or would once it exists.
func withTargets(paths []string) []string {
	for _, path := range paths {
		const mostLinks = 40
		for range mostLinks {
			path = filepath.Join(realDir(filepath.Dir(path)), filepath.Base(path))
			paths = append(paths, path)
			target, err := os.Readlink(path)
			if err != nil {
				break
			}
			if !filepath.IsAbs(target) {
				target = filepath.Join(filepath.Dir(path), target)
			}
			path = target
		}
	}
	return paths
}

// realDir resolves as much of an absolute path as exists.
func realDir(dir string) string {
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		return resolved
	} else if dir == filepath.Dir(dir) {
		return dir
	}
	return filepath.Join(realDir(filepath.Dir(dir)), filepath.Base(dir))
}

// within reports whether one of the paths is dir, or lies above it.
func within(dir string, paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(dir+"/", strings.TrimSuffix(path, "/")+"/") })
}

// below returns those of the paths that are below dir.
func below(dir string, paths []string) []string {
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !strings.HasPrefix(path, dir+"/") })
	slices.Sort(paths) // parents first
	return slices.Compact(paths)
}

func holdsCredential(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	b, err := os.ReadFile(path)
	return err != nil || slices.ContainsFunc(strings.Split(string(b), "\n"), isCredential)
}

// ownFiles returns the files that describe the actor.
func (a *assembly) ownFiles() map[string][]byte {
	return map[string][]byte{
		"/etc/hostname":    []byte(a.Hostname + "\n"),
		"/etc/hosts":       fmt.Appendf(nil, "127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost ip6-loopback\n127.0.1.1\t%s\n", strings.Join(a.names, " ")),
		"/etc/resolv.conf": a.ResolvConf,
	}
}

// writeMask fills layer, which lies over the host's dir, with a whiteout for each
// secret and with the files that describe the actor.
func (a *assembly) writeMask(dir, layer string) error {
	source := a.sources[dir]
	if err := a.mirrorDir(source, layer); err != nil {
		return err
	}
	var own map[string][]byte
	if dir == "/etc" {
		own = a.ownFiles()
	}
	for _, path := range slices.Sorted(maps.Keys(own)) { // The order gives the inode numbers.
		if err := a.writeOwn(layer+strings.TrimPrefix(path, dir), own[path], 0o644, 0); err != nil {
			return err
		}
	}
	a.Hide = append(a.Hide, a.unshown(dir, source)...)
	for _, path := range below(source, a.Hide) {
		if err := a.whiteout(source, layer, strings.TrimPrefix(path, source)); err != nil {
			return fmt.Errorf("hide %s: %w", path, err)
		}
	}
	if err := a.showLinked(dir, layer); err != nil {
		return err
	}
	return filepath.WalkDir(layer, func(path string, e fs.DirEntry, err error) error {
		var st unix.Stat_t
		if err != nil || !e.IsDir() || unix.Stat(source+strings.TrimPrefix(path, layer), &st) != nil {
			return err
		}
		return unix.UtimesNano(path, []unix.Timespec{st.Atim, st.Mtim})
	})
}

func (a *assembly) whiteout(dir, layer, rel string) error {
	var err error
	for i := 1; i < len(rel) && err == nil; i++ {
		if rel[i] == '/' {
			if err = a.mirrorDir(dir+rel[:i], layer+rel[:i]); errors.Is(err, fs.ErrNotExist) {
				rel, err = rel[:i], nil // The host may make it later.
			}
		}
	}
	if err == nil && dir+rel == shadowFile && !slices.Contains(a.Hide, accountsFile) {
		err = a.writeShadow(layer + rel)
	} else if err == nil {
		err = unix.Mknod(layer+rel, unix.S_IFCHR, 0)
	}
	// There is nothing to do if a parent is hidden or no directory, or the actor has its own.
	if errors.Is(err, unix.ENOTDIR) || errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

const accountsFile, shadowFile = "/etc/passwd", "/etc/shadow"

// writeShadow takes the place of that file's whiteout, and so leaves the layer's other inode numbers alone.
// PAM refuses an account that has no entry there, even to root. So each of the host's gets one that no password fits.
func (a *assembly) writeShadow(path string) error {
	accounts, err := os.ReadFile(accountsFile)
	var host unix.Stat_t
	if err != nil || unix.Stat(shadowFile, &host) != nil {
		return unix.Mknod(path, unix.S_IFCHR, 0)
	}
	var text []byte
	for line := range strings.Lines(string(accounts)) {
		if name, _, ok := strings.Cut(line, ":x:"); ok && !strings.ContainsAny(name, ":#") {
			text = append(text, name+":*:::::::\n"...)
		}
	}
	return a.writeOwn(path, text, fs.FileMode(host.Mode&0o640), host.Gid)
}

// writeOwn adds a file of the actor's root to a mask.
func (a *assembly) writeOwn(path string, content []byte, mode fs.FileMode, group uint32) error {
	// Resolvers read these again when their time changes, so it changes only with the content.
	at := time.Unix(int64(crc32.ChecksumIEEE(content)>>2), 0)
	return errors.Join(os.WriteFile(path, content, mode), os.Chown(path, a.HostID, a.HostID+int(min(group, IDs-2))), os.Chtimes(path, at, at))
}

// mirrorDir makes path a directory with the mode and owner of the host's source.
func (a *assembly) mirrorDir(source, path string) error {
	info, err := os.Lstat(source)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return unix.ENOTDIR
	}
	if err := os.Mkdir(path, info.Mode()); errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	st := info.Sys().(*syscall.Stat_t)
	return os.Chown(path, a.HostID+int(min(st.Uid, IDs-2)), a.HostID+int(min(st.Gid, IDs-2)))
}
