//go:build known

package clustertest

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestKnownADrainDoesNotWaitForAnotherWorkersHead(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.run("hidden", "w2")
	c.counting("w1", 1)
	key := "heads/" + must(c.Suspend(c.ctx, "hidden"))(t).Id
	c.wipe("c1")
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == key {
			return errCut
		}
		return apply()
	})
	c.start("c1")
	ctx, cancel := context.WithTimeout(c.ctx, 40*time.Second)
	defer cancel()
	check(t, c.Drain(ctx, []string{"w1"}, nil))
}

// The store hears of the index's writes up to 200 ms late. Here it does not hear of them at all.
func TestKnownABackupOfEtcdThatIsJustBehindIsNoticed(t *testing.T) {
	c := newCluster(t, 1, 1)
	dir, backup := filepath.Join(c.nodes["c1"].dir, "etcd"), t.TempDir()
	c.run("old", "")
	c.kill("c1")
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op == (blobtest.Op{Verb: "put", Key: "control/serial"}) {
			return errCut
		}
		return apply()
	})
	c.start("c1")
	c.awaitReady()
	c.run("rests", "")
	must(c.Suspend(c.ctx, "rests"))(t)
	c.wipe("c1")
	check(t, os.CopyFS(dir, os.DirFS(backup)))
	c.store.SetFault(nil)
	c.start("c1")
	equal(t, names(c, c.Client), "old rests ")
}
