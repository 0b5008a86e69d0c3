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
