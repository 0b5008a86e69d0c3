package store

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/packstore"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

func TestAGuardStopsOnlyTheDeletionsThatNameAnotherValue(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3), t.Context()
	s := c.settledCommitter(c.all()...)
	key, guard := blobtest.Beside(s, "head", "pack"), blobtest.Beside(s, "head", recovery.GuardPrefix)
	deletes := func(commit blob.Commit, value string, want error) bool {
		must(s.Put(ctx, key, []byte("x"), blob.Condition{}))
		commit.Drop, commit.Guard = []string{key}, blob.Guard{Key: guard, Value: value}
		if _, err := s.Commit(ctx, commit); !errors.Is(err, want) {
			t.Fatalf("%+v: %v", commit, err)
		}
		_, _, err := s.Get(ctx, key)
		return errors.Is(err, blob.ErrNotFound)
	}
	if !deletes(blob.Commit{}, "any", nil) {
		t.Error("a guard that does not exist has stopped a deletion")
	}
	must(s.Put(ctx, guard, []byte("new"), blob.Condition{}))
	if deletes(blob.Commit{}, "", blob.ErrPrecondition) || deletes(blob.Commit{Key: "head", Data: []byte("1")}, "old", nil) {
		t.Error("a deletion has passed its guard")
	}
	large := blob.Commit{Key: "head", Data: content(1, blob.MaxCarried)}
	if deletes(large, "old", nil) || !deletes(large, "new", nil) {
		t.Error("beside a large head, the guard does not decide")
	}
	if !deletes(blob.Commit{}, "new", nil) || !deletes(blob.Commit{Key: "head", Data: []byte("2")}, "new", nil) {
		t.Error("a deletion with the guard's value was stopped")
	}
}

func TestAGuardOutlastsASplit(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3), t.Context()
	objects := c.fill(0, "key", 24)
	recoveries := recovery.New(packstore.New(c.nodes[0].s3))
	must(0, recoveries.RaiseGuards(ctx, "new"))
	c.beginSplit(9)
	c.each(func(i int) { c.waitGroups(i, 16) })
	c.waitReady()
	c.expect(0, objects)
	for key := range objects {
		c.eventually("refuse to delete "+key, func() error {
			_, err := c.nodes[0].s3.Commit(ctx, blob.Commit{Drop: []string{key}, Guard: recoveries.Guard(key, "old")})
			if err == nil {
				t.Fatalf("a deletion of %s from before the recovery has landed", key)
			} else if errors.Is(err, blob.ErrPrecondition) {
				return nil
			}
			return err
		})
	}
	c.expect(0, objects)
}
