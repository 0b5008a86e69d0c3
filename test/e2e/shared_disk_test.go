package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/devnum"
)

// oneDisk puts some nodes of a cluster on one disk of that size, and returns where it is mounted.
// Their copies of their own program lie elsewhere, so that its size does not matter.
func oneDisk(t *testing.T, c *localtest.Cluster, size string, nodes ...string) string {
	disk := filepath.Join(c.Dir, "one-disk")
	mount := func(source, target, kind string, flags uintptr) {
		must(t, os.MkdirAll(target, 0o700))
		must(t, devnum.Guard(func() error { return unix.Mount(source, target, kind, flags, "size="+size) }))
		t.Cleanup(func() { must(t, unix.Unmount(target, unix.MNT_DETACH)) })
	}
	mount("small", disk, "tmpfs", 0)
	for _, node := range nodes {
		must(t, os.Mkdir(filepath.Join(disk, node), 0o700))
		mount(filepath.Join(disk, node), filepath.Join(c.Dir, "nodes", node), "", unix.MS_BIND)
		mount(t.TempDir(), filepath.Join(c.Dir, "nodes", node, "hostfiles"), "", unix.MS_BIND)
	}
	return disk
}

func mibIn(dir string) (mib int64) {
	var bytes int64
	_ = filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error { // Files go meanwhile.
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes >> 20
}

func TestOneBurstOfWritesGetsTheRoomOfCopies(t *testing.T) {
	t.Parallel()
	for _, keeper := range []string{"worker-1", "worker-2"} {
		t.Run("on "+keeper, func(t *testing.T) {
			t.Parallel()
			c := localtest.New(t)
			disk := oneDisk(t, c, "256m", "worker-1", "worker-2")
			c.Up("--workers", "2", "--lease", "5s")
			c.Run("run", "--name", "sleeper", "--node", keeper, "--", "sleep", "600")
			c.Run("exec", "sleeper", "--", "sh", "-c", "head -c 40M /dev/urandom >file")
			c.Run("suspend", "sleeper")
			c.Run("run", "--name", "writer", "--node", "worker-1", "--disk", "1GiB", "--interval", "0", "--", "sleep", "600")
			// Alone it gets about 185 MiB, and beside the copy 155.
			c.Eventually(func() error {
				var free int
				if _, err := fmt.Sscan(c.Run("exec", "writer", "--", "sh", "-c", "df -m --output=avail . | tail -1"), &free); err != nil {
					return err
				}
				if kept := mibIn(filepath.Join(disk, keeper, "warm")); kept < 40 || free < 175 {
					return fmt.Errorf("a copy has %d MiB, and the writer may have %d", kept, free)
				}
				return nil
			})
			c.Run("exec", "writer", "--", "sh", "-c", "yes | head -c 170M >file && sync file")
			c.Eventually(func() error {
				if mibIn(filepath.Join(disk, keeper, "warm")) > 0 {
					return errors.New("the copy is still there")
				}
				return nil
			})
		})
	}
}

func TestAFullVolumeIsReportedUntilItHasRoom(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1", "--lease", "5s")
	c.Run("run", "--name", "a", "--disk", "128MiB", "--", "sleep", "600")
	if out := c.Run("exec", "a", "--", "sh", "-c", "yes 2>&1 >file | cat"); !strings.Contains(out, "No space left") {
		t.Fatalf("the write gave %q", out)
	}
	c.Await("a", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "filled its --disk") })
	if events := c.Run("events", "a"); !strings.Contains(events, "filled its --disk") {
		t.Errorf("its events are %s", events)
	}
	c.Run("exec", "a", "--", "rm", "file")
	c.Await("a", func(a localtest.Actor) bool { return a.LastError == "" })
}
