package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/devnum"
)

// mountExt4 mounts a new file system with a journal, on a loop device, until the test ends.
func mountExt4(t *testing.T, dir, size string) {
	image := filepath.Join(t.TempDir(), "disk")
	must(t, os.MkdirAll(dir, 0o700))
	must(t, exec.Command("mke2fs", "-q", "-t", "ext4", image, size).Run())
	must(t, devnum.Guard(exec.Command("mount", "-o", "loop,noinit_itable", image, dir).Run))
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
}

// startOnHangingDisk starts a cluster whose first worker has a file system of its own and runs the actor "a". Then it freezes that.
func startOnHangingDisk(t *testing.T) (c *localtest.Cluster, thaw func()) {
	c = localtest.New(t)
	dir := filepath.Join(c.Dir, "nodes", "worker-1")
	mountExt4(t, dir, "4G")
	c.Up("--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sh", "-c", "while echo x >>notes && sync notes; do sleep 0.2; done")
	c.Checkpoint("a")
	must(t, exec.Command("fsfreeze", "-f", dir).Run())
	thaw = func() { _ = exec.Command("fsfreeze", "-u", dir).Run() } // It fails if it is thawed already.
	t.Cleanup(thaw)
	return c, thaw
}

func TestAWorkerWithAHungDiskLosesItsActorsUntilThatIsBack(t *testing.T) {
	t.Parallel()
	c, thaw := startOnHangingDisk(t)
	c.Eventually(func() error {
		if nodes := c.Run("node", "ls"); !strings.Contains(nodes, "unhealthy") {
			return fmt.Errorf("the nodes are:\n%s", nodes)
		}
		return nil
	})
	if _, err := c.Try("node", "health", "worker-1"); err == nil {
		t.Error("the worker says that it is healthy")
	}
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
	if details := c.Run("inspect", "a"); !strings.Contains(details, "lost its instance on worker-1") {
		t.Errorf("no loss is reported:\n%s", details)
	}
	thaw()
	c.Eventually(func() error { _, err := c.Try("move", "a", "--to", "worker-1"); return err })
	c.Checkpoint("a")
}

// It has no follower, so no cut goes to the spool, however slow the store is.
func TestAnActorThatUsesNoFileIsSavedOnAFrozenFileSystem(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	dir := filepath.Join(c.Dir, "nodes", "worker-1")
	mountExt4(t, dir, "4G")
	c.Up("--workers", "1")
	c.Run("run", "--name", "a", "--", "bash", "-c", "exec 3<> <(:); echo ready; while :; do read -t 0.1 -u 3; done")
	c.Eventually(func() error {
		if logs := c.Run("logs", "a"); !strings.Contains(logs, "ready") {
			return fmt.Errorf("its log is %q", logs)
		}
		return nil
	})
	c.Checkpoint("a")
	c.Checkpoint("a")
	must(t, exec.Command("fsfreeze", "-f", dir).Run())
	thaw := func() { _ = exec.Command("fsfreeze", "-u", dir).Run() } // It fails if it is thawed already.
	t.Cleanup(thaw)
	for _, label := range []string{"first", "second", "third"} {
		c.Run("checkpoint", "a", "--label", label)
	}
	thaw()
	c.Run("suspend", "a")
	c.Run("resume", "a")
}

func TestAForcedDrainEmptiesAWorkerWithAHungDisk(t *testing.T) {
	t.Parallel()
	c, _ := startOnHangingDisk(t)
	_, err := c.Try("node", "drain", "--force", "--timeout", "1s", "worker-1")
	if err == nil || !strings.Contains(err.Error(), "may be switched off, but work was lost") {
		t.Errorf("the drain gave %v", err)
	}
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
	c.Eventually(func() error {
		if nodes := c.Run("node", "ls"); !strings.Contains(nodes, "has a disk that does not answer") {
			return fmt.Errorf("the nodes are:\n%s", nodes)
		}
		return nil
	})
	c.Run("up") // It must not wait for the drained worker's health.
}
