package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/devnum"
)

func TestATenantThatFillsTheStoreLeavesRoomForAnother(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	for i := range 3 {
		disk := filepath.Join(c.Dir, "nodes", fmt.Sprint("store-", i+1), "data") // The metadata grows in steps that would dwarf so small a store.
		must(t, os.MkdirAll(disk, 0o700))
		must(t, devnum.Guard(func() error { return unix.Mount("small", disk, "tmpfs", 0, "size=600m,mode=700") }))
		t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	}
	c.Up("--workers", "1")
	greedy, modest := c.Tenant("greedy"), c.Tenant("modest")
	for _, tenant := range []*localtest.Cluster{greedy, modest} {
		tenant.Run("run", "--name", "a", "--interval=0", "--", "sleep", "infinity")
	}
	c.Run("quota", "set", "greedy", "--stored", "8MiB")
	grow := func(tenant *localtest.Cluster) {
		tenant.Run("exec", "a", "--", "sh", "-c", "head -c 32M /dev/urandom >>file")
	}
	var refusal error
	for steps := 0; refusal == nil; steps++ {
		grow(greedy)
		if _, refusal = greedy.Try("checkpoint", "a"); refusal != nil && steps < 7 {
			t.Fatalf("refused while the store has room: %v", refusal)
		}
	}
	if !strings.Contains(refusal.Error(), "those who hold less") {
		t.Errorf("the refusal is: %v", refusal)
	}
	grow(modest)
	c.Eventually(func() error { _, err := modest.Try("checkpoint", "a"); return err }) // What was refused may still be stored for a moment.

	greedy.Run("exec", "a", "--", "truncate", "-s", "200M", "file")
	c.Eventually(func() error { _, err := greedy.Try("checkpoint", "a"); return err })
}
