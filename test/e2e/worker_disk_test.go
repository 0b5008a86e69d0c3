package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestOnlyTheLargestActorFeelsAFullWorkerDisk(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	disk := filepath.Join(c.Dir, "nodes", "worker-1")
	must(t, os.MkdirAll(disk, 0o700))
	must(t, unix.Mount("small", disk, "tmpfs", 0, "size=256m"))
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	c.Up("--workers", "2")
	for _, name := range []string{"small", "large"} {
		c.Run("run", "--name", name, "--node", "worker-1", "--disk", "1GiB", "--", "sleep", "600")
	}

	if out := c.Run("exec", "large", "--", "sh", "-c", "yes 2>&1 >file | cat"); !strings.Contains(out, "No space left") {
		t.Fatalf("the large actor's write gave %q", out)
	}
	c.Await("large", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "disk is nearly full") })
	c.Run("exec", "small", "--", "sh", "-c", "head -c 8M /dev/urandom >file && sync file")
	for _, name := range []string{"small", "large"} {
		if c.Checkpoint(name); c.Inspect(name).Epoch != 1 {
			t.Errorf("%s was restored", name)
		}
	}
	if problem := c.Inspect("small").LastError; problem != "" {
		t.Errorf("the small actor has the error %q", problem)
	}

	// The output of commands lies on that disk too.
	for range 4 {
		c.Run("exec", "-d", "large", "--", "sleep", "600")
	}
	if _, err := c.Try("exec", "-d", "large", "--", "yes"); err == nil || !strings.Contains(err.Error(), "too full") {
		t.Errorf("a fifth command gave %v", err)
	}

	// A worker with room gives it the rest of its disk.
	c.Run("move", "large")
	c.Run("exec", "large", "--", "sh", "-c", "head -c 32M /dev/zero >more")
}
