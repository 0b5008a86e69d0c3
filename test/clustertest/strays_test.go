package clustertest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// However late the store hears of the index's writes, each actor that has a head is listed after a restore.
func TestABackupOfEtcdThatIsJustBehindHidesNoActor(t *testing.T) {
	t.Parallel()
	for name, hears := range map[string]bool{"at once": true, "never": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			dir, backup := filepath.Join(c.nodes["c1"].dir, "etcd"), t.TempDir()
			c.run("old", "")
			c.kill("c1")
			check(t, os.CopyFS(backup, os.DirFS(dir)))
			c.store.SetFault(func(op blobtest.Op, apply func() error) error {
				if op == (blobtest.Op{Verb: "put", Key: "control/serial"}) && !hears {
					return errCut
				}
				return apply()
			})
			c.start("c1")
			c.awaitReady()
			ctx, cancel := c.ctx, func() {}
			if !hears {
				ctx, cancel = context.WithTimeout(ctx, 3*time.Second)
			}
			defer cancel()
			want := "old "
			if err := errOf(c.Run(ctx, specOf("rests", "agent"), "", nil)); err == nil {
				must(c.Suspend(c.ctx, "rests"))(t)
				want += "rests "
			} else if hears {
				t.Fatal(err)
			}
			c.wipe("c1")
			check(t, os.CopyFS(dir, os.DirFS(backup)))
			c.store.SetFault(nil)
			c.start("c1")
			c.awaitReady()
			equal(t, names(c, c.Client), want)
		})
	}
}

// It has stored nothing, so only its head tells of it. The leader changes before it has seen the recovery.
func TestAHeadThatARecoveryBringsBackIsListed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := c.inspect("a").Id
	head, _, err := c.store.Get(c.ctx, "heads/"+id)
	check(t, err)
	check(t, c.Remove(c.ctx, "a"))
	c.kill("c1")
	must(c.store.Put(c.ctx, "heads/"+id, head, blob.Condition{}))(t)
	repo := snapshot.NewRepo(c.store)
	must(repo.Recovery.Skip(c.ctx, id))(t)
	check(t, repo.Recovery.Announce(c.ctx, "recovery"))
	c.start("c1")
	c.awaitReady()
	c.eventually("it is listed", func() bool { return strings.Contains(names(c, c.Client), "a ") })
	check(t, c.Remove(c.ctx, "a"))
}

// Until the store has heard of a write, a backup of etcd that lacks it passes for new.
func TestNoCallSucceedsThatABackupOfEtcdCouldUndo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	for _, name := range []string{"suspend", "resume", "rollback", "remove", "runs"} {
		c.run(name, "")
	}
	must(c.Suspend(c.ctx, "resume"))(t)
	saved := must(c.Checkpoint(c.ctx, "rollback", ""))(t)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op == (blobtest.Op{Verb: "put", Key: "control/serial"}) {
			return errCut
		}
		return apply()
	})
	for _, result := range []func() error{
		background(func() error { return errOf(c.Suspend(c.ctx, "suspend")) }),
		background(func() error { return errOf(c.Resume(c.ctx, "resume")) }),
		background(func() error { return errOf(c.Rollback(c.ctx, "rollback", saved)) }),
		background(func() error { return c.Remove(c.ctx, "remove") }),
	} {
		refused(t, result(), connect.CodeDeadlineExceeded, "the store does not answer")
	}
	must(c.Resume(c.ctx, "runs"))(t) // That changes no wish.
}

// The listing fails at the first of all IDs.
func TestAListingThatKeepsFailingHidesNoLaterStray(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	id := "0"
	for id[0] == '0' {
		c.run("a", "")
		id = c.inspect("a").Id
		check(t, c.Remove(c.ctx, "a"))
	}
	c.kill("c1")
	late := format.DataPrefix(id) + "1-late"
	must(c.store.Put(c.ctx, late, []byte("pack"), blob.Condition{}))(t)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "list" && strings.HasPrefix(format.DataRoot+"0", op.Key) {
			return errCut
		}
		return apply()
	})
	c.start("c1")
	c.eventually("it is deleted", func() bool {
		_, _, err := c.store.Get(c.ctx, late)
		return errors.Is(err, blob.ErrNotFound)
	})
}
