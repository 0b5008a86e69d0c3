package snapshot

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A batching store notes its commits, and refuses what one call could not carry.
type batching struct {
	*blobtest.Memory
	commits []blob.Commit
}

func (s *batching) Commit(ctx context.Context, c blob.Commit) (string, error) {
	s.commits = append(s.commits, c)
	if c.Key != "" && slices.ContainsFunc(append([]string{c.PackKey}, c.Drop...), func(key string) bool { return key != "" && s.Group(key) != s.Group(c.Key) }) {
		panic("a commit spans groups")
	}
	return s.Memory.Commit(ctx, c)
}

func newDeferringActor(t *testing.T) (*batching, *Repo, *instance) {
	store := &batching{Memory: blobtest.NewMemory()}
	store.Groups = 24
	repo := NewRepo(store)
	h, err := repo.Heads.Create(bg, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "n1", Lease: "l1"})
	must(t, err)
	return store, repo, resume(t, repo, h, model{})
}

func TestARoutineCommitIsOneCallWithItsCollection(t *testing.T) {
	store, repo, a := newDeferringActor(t)
	c := a.collector()
	store.commits = nil
	for i := range uint64(40) {
		a.write("m", 0, 10, i+1)
		a.save(t)
		must(t, c.collect(bg))
	}
	if len(store.commits) != 40 || slices.ContainsFunc(store.commits, func(c blob.Commit) bool { return c.Pack == nil }) {
		t.Fatalf("40 commits took %d calls, or stored a pack beforehand", len(store.commits))
	}
	if keys, err := repo.GC.Keys(bg, "a"); len(keys) > 20 || err != nil {
		t.Fatalf("%d packs are left: %v", len(keys), err)
	}
	must(t, c.collect(bg))
	holdsJustWhatIsReached(t, repo, "a")
	headHolds(t, repo, "a", a.now)
}

func TestADeferredUploadThatIsRefusedChangesNothing(t *testing.T) {
	store, repo, a := newDeferringActor(t)
	a.write("m", 0, 10, 1)
	a.save(t)
	store.SetFault(func(blobtest.Op, func() error) error { return blob.ErrFull })
	a.write("m", 5, 10, 3)
	if _, err := a.commit(bg, CommitOptions{}); !errors.Is(err, heads.ErrNotCommitted) || !errors.Is(err, blob.ErrFull) {
		t.Fatalf("got %v", err)
	}
	store.SetFault(nil)
	a.write("m", 8, 10, 5)
	if h := a.save(t); h.Generation != 2 {
		t.Fatalf("committed generation %d", h.Generation)
	}
	headHolds(t, repo, "a", a.now)
}

// The swap has landed unanswered, and the store then refuses the repetitions for a while.
func TestACommitInDoubtIsNeverGivenUp(t *testing.T) {
	store, repo, a := newDeferringActor(t)
	refusals := -1
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if refusals < 0 && strings.HasPrefix(op.Key, format.HeadPrefix) {
			refusals = 3
			return errors.Join(apply(), io.ErrUnexpectedEOF)
		} else if refusals > 0 {
			refusals--
			return blob.ErrFull
		}
		return apply()
	})
	a.write("m", 0, 10, 1)
	if h := a.save(t); h.Generation != 1 || refusals != 0 {
		t.Fatalf("generation %d, with %d refusals to come", h.Generation, refusals)
	}
	headHolds(t, repo, "a", a.now)
}
