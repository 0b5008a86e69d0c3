package sandbox

import (
	"os"
	"strings"
	"testing"
)

// A restore finds a watched file by its inode.
func TestAnotherHostNameKeepsTheInodesOfAnImage(t *testing.T) {
	dir := t.TempDir()
	check(t, PrepareImage(dir, "/"))
	furnish := func(hostname string) os.FileInfo {
		a := assembly{plan: plan{Config: Config{Image: true, Hostname: hostname}}}
		check(t, a.furnish(dir))
		content, err := os.ReadFile(dir + "/etc/hostname")
		if check(t, err); strings.TrimSpace(string(content)) != hostname {
			t.Errorf("the host name is %q", content)
		}
		info, err := os.Stat(dir + "/etc/hosts")
		check(t, err)
		return info
	}
	if !os.SameFile(furnish("the-parent"), furnish("fork")) {
		t.Error("/etc/hosts has been replaced")
	}
}

func TestAnImagesShmKeepsItsMode(t *testing.T) {
	dir := t.TempDir()
	check(t, PrepareImage(dir, "/"))
	a := assembly{plan: plan{Config: Config{Image: true, Hostname: "actor"}}}
	for _, want := range []os.FileMode{0o777 | os.ModeSticky, 0o700} {
		check(t, a.furnish(dir))
		info, err := os.Stat(dir + privateDir + "/shm")
		if check(t, err); info.Mode() != want|os.ModeDir {
			t.Errorf("/dev/shm has mode %v, want %v", info.Mode(), want)
		}
		check(t, os.Chmod(dir+privateDir+"/shm", 0o700))
	}
}
