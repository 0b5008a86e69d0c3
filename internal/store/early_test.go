package store

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAWorkerChangesOnlyItsOwnEarlyUploadOfAnothersActor(t *testing.T) {
	t.Parallel()
	c, ctx := startKeyedCluster(t, 3), t.Context()
	owner, follower, other := c.clientWith(c.key.ForWorker("owner")), c.clientWith(c.key.ForWorker("follower")), c.clientWith(c.key.ForWorker("other"))
	pack, prefix := "data/a/1-name-1", c.head.EarlyPrefix("follower")
	early := beside(follower, pack, prefix+"1")
	must(owner.Put(ctx, pack, []byte("pack"), blob.Condition{}))
	must(follower.Put(ctx, early, []byte("small"), blob.Condition{}))
	must(follower.Put(ctx, prefix+"2", content(1, packSize), blob.Condition{}))
	refused := func(what string, by blob.Store, commit blob.Commit) {
		t.Helper()
		if _, err := by.Commit(ctx, commit); !errors.Is(err, blob.ErrNotOwner) {
			t.Errorf("a commit to %s gave %v", what, err)
		}
	}
	refused("overwrite another's early pack", other, blob.Commit{Key: early, Data: []byte("x")})
	refused("delete another's early pack", other, blob.Commit{Drop: []string{early}})
	refused("delete the owner's pack beside an early one", follower, blob.Commit{Drop: []string{early, pack}})
	must(follower.Commit(ctx, blob.Commit{Drop: []string{prefix + "2"}}))

	// Once the head names another lease, a generation may read that pack.
	must(snapshot.NewRepo(c.admin).Heads.Claim(ctx, c.head, heads.Owner{Node: "owner", Lease: "2"}, false))
	refused("delete its early pack later", follower, blob.Commit{Drop: []string{early}})
	for _, key := range []string{pack, early} {
		if _, _, err := owner.Get(ctx, key); err != nil {
			t.Errorf("read %s: %v", key, err)
		}
	}
}
