package sandbox

import (
	"crypto/md5"
	"fmt"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// ownVarLib gives the test an empty /var/lib, in a mount namespace that ends with its thread. Two system directories lie there.
func ownVarLib(t *testing.T) {
	dir := t.TempDir()
	runtime.LockOSThread()
	check(t, os.Chmod(dir, 0o755), unshareMounts())
	check(t, unix.Mount(dir, "/var/lib", "", unix.MS_BIND, ""))
}

func TestOwnFilesShowWhateverBecomesOfASystemDirectory(t *testing.T) {
	t.Parallel()
	const dir = "/var/lib/rpm"
	c := newConfig(t)
	c.Hide = []string{"/var/lib/dpkg/rpm/secret"}
	ownVarLib(t)
	put(t, dir+"/sub/host", "", 0o644)
	check(t, run(t, c, "touch "+dir+"/sub/mine", "").Close())
	sees := func(want string) {
		t.Helper()
		check(t, run(t, c, "cd "+dir+" && find * -type f | sort", want).Close())
	}
	check(t, os.Chmod(dir+"/sub", 0o750))
	sees("sub/mine")
	check(t, os.Chmod(dir+"/sub", 0o755), os.Chmod(dir, 0o700))
	sees("sub/mine")
	check(t, os.Chmod(dir, 0o755), os.Rename(dir, "/var/lib/unshown"))
	sees("sub/mine")
	check(t, run(t, c, "touch "+dir+"/later", "").Close(), os.Symlink("unshown", dir))
	sees("later sub/mine")
	check(t, os.Mkdir("/var/lib/dpkg", 0o755), os.Rename("/var/lib/unshown", "/var/lib/dpkg/rpm"), os.Remove(dir), os.Symlink("dpkg/rpm", dir))
	put(t, c.Hide[0], "", 0o644)
	sees("later sub/host sub/mine")
}

func TestANewSystemDirectoryCoversNoOwnFiles(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	ownVarLib(t)
	check(t, run(t, c, "mkdir /var/lib/rpm; touch /var/lib/rpm/mine", "").Close())
	put(t, "/var/lib/rpm/host", "", 0o644)
	put(t, "/var/lib/dpkg/host", "", 0o644)
	run(t, c, "cd /var/lib; ls dpkg/host rpm/mine", "dpkg/host rpm/mine")
}

func TestFilesThatAnEarlierReleaseLeftUnderAnOverlayShow(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	check(t, run(t, c, "echo first >/usr/first", "").Close())
	put(t, c.Root+"/usr/later/file", "later\n", 0o644)
	run(t, c, "cat /usr/first /usr/later/file", "first later")
}

func TestStartsWithAnyModeOfTheRoot(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	check(t, run(t, c, "chown 1000:1000 /; chmod 0 /", "").Close())
	run(t, c, "stat -c '%a %u' /; ls /dev/null", "0 1000 /dev/null")
}

func TestAWrittenDirectoryShowsWhatIsBehindTheHostsNewLink(t *testing.T) {
	t.Parallel()
	top, err := os.MkdirTemp("/usr/lib", "stet-test-")
	check(t, err, os.Chmod(top, 0o755))
	t.Cleanup(func() { os.RemoveAll(top) })
	c, tool := newConfig(t), top+"/tool"
	c.Hide = []string{tool + "/secret"}
	for _, name := range []string{"main", "lib/part", "secret"} {
		put(t, tool+"/"+name, name+"\n", 0o644)
	}
	check(t, run(t, c, "echo mine >"+tool+"/lib/cache", "").Close())
	check(t, os.Rename(tool, tool+"-2"), os.Symlink("tool-2", tool))
	run(t, c, "cd "+tool+"; ls; cat main lib/*", "lib main main mine lib/part")
}

func TestANewRootSeesOnlyWhatIsListed(t *testing.T) {
	t.Parallel()
	c, host := newConfig(t), t.TempDir()
	for _, path := range []string{"etc/services", "etc/ssl/certs/a", "etc/default/locale", "etc/default/agent", "etc/cron.d/job", "etc/app/a", "etc/app/b", "opt/tool/a", "opt/other"} {
		put(t, host+"/"+path, "host", 0o644)
	}
	runtime.LockOSThread()
	check(t, unshareMounts())
	check(t, unix.Mount(host+"/opt", "/opt", "", unix.MS_BIND, ""), unix.Mount(host+"/etc", "/etc", "", unix.MS_BIND, ""))
	sees := func(want string) {
		t.Helper()
		check(t, run(t, c, "cd /; test -d etc/cron.d && grep -rlx host etc opt | sort", want).Close())
	}
	sees("etc/default/locale etc/services etc/ssl/certs/a")
	c.Show = []string{"/etc/app/a", "/opt/tool/"}
	sees("etc/app/a etc/default/locale etc/services etc/ssl/certs/a opt/tool/a")
	c.Show = nil
	check(t, os.Chmod(c.Root+furnished, 0o600)) // As version 5 has left it.
	sees("etc/app/a etc/app/b etc/cron.d/job etc/default/agent etc/default/locale etc/services etc/ssl/certs/a opt/other opt/tool/a")
}

func TestARootThatHasSeenOptKeepsIt(t *testing.T) {
	t.Parallel()
	c, opt := newConfig(t), t.TempDir()+"/opt"
	put(t, opt+"/tool", "", 0o644)
	runtime.LockOSThread()
	check(t, unshareMounts())
	check(t, unix.Mount(opt, "/opt", "", unix.MS_BIND, ""))
	for _, c.Opt = range []bool{true, false} {
		check(t, run(t, c, "ls /opt", "tool").Close())
	}
}

func TestANewRootHasTheUnchangedSettingsOfPackages(t *testing.T) {
	t.Parallel()
	c, host := newConfig(t), t.TempDir()
	status := "Package: db\nConffiles:\n"
	for path, text := range map[string]string{"db/a/same": "brought", "db/edited": "SECRET", "db/hidden": "brought", "init.d/db": "brought"} {
		put(t, host+"/etc/"+path, text, 0o755)
		status += fmt.Sprintf(" /etc/%s %x\n", path, md5.Sum([]byte("brought")))
	}
	put(t, host+"/etc/db/conf.d/local", "SECRET", 0o644)
	put(t, host+"/dpkg/status", status, 0o644)
	put(t, host+"/dpkg/info/db:amd64.list", "/etc\n/etc/db\n/etc/db/conf.d\n/etc/db/conf.d/local\n/etc/db/edited\n", 0o644)
	runtime.LockOSThread()
	check(t, unshareMounts())
	check(t, unix.Mount(host+"/dpkg", dpkgDir, "", unix.MS_BIND, ""), unix.Mount(host+"/etc", "/etc", "", unix.MS_BIND, ""))
	c.Hide = []string{"/etc/db/hidden"}
	for range 2 {
		check(t, run(t, c, "cd /etc; test -x init.d/db && find db | sort; cat db/a/same", "db db/a db/a/same db/conf.d brought").Close())
		put(t, "/etc/db/a/same", "SECRET", 0o644)
	}
}
