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
)

// The store's room is that of its fullest node, so one small disk will do.
func TestATenantBeyondItsQuotaLeavesTheStoresLastRoomToOthers(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	disk := filepath.Join(c.Dir, "nodes", "store-1")
	must(t, os.MkdirAll(disk, 0o700))
	must(t, unix.Mount("small", disk, "tmpfs", 0, "size=2g"))
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	resize := func(size uint64) {
		must(t, unix.Mount("small", disk, "tmpfs", unix.MS_REMOUNT, fmt.Sprint("size=", size)))
	}
	c.Up("--workers", "2")
	greedy, modest := c.Tenant("greedy"), c.Tenant("modest")
	for _, tenant := range []*localtest.Cluster{greedy, modest} {
		tenant.Run("run", "--name", "a", "--interval=0", "--", "sleep", "infinity")
	}
	c.Run("quota", "set", "greedy", "--stored", "8MiB")
	c.Run("quota", "set", "modest", "--stored", "1GiB")
	greedy.Run("exec", "a", "--", "sh", "-c", "head -c 48M /dev/urandom >file")
	for range 2 {
		greedy.Checkpoint("a")
	}

	var fs unix.Statfs_t
	must(t, unix.Statfs(disk, &fs))
	resize((fs.Blocks-fs.Bfree)*uint64(fs.Bsize) + 256<<20) // That leaves only its reserve.
	c.Eventually(func() error {
		if _, err := greedy.Try("checkpoint", "a"); err == nil || !strings.Contains(err.Error(), "quota") {
			return errors.Join(errors.New("the tenant beyond its quota is not refused"), err)
		}
		return nil
	})
	modest.Checkpoint("a")
	c.Run("move", "greedy/a")

	resize(2 << 30)
	c.Eventually(func() error { _, err := greedy.Try("checkpoint", "a"); return err })
}
