package snapshot

import (
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// measure returns what an actor stores, and fails unless its head says the same as a listing.
func measure(t *testing.T, repo *Repo, id string) int64 {
	t.Helper()
	h, err := repo.Heads.Get(bg, id)
	must(t, err)
	kept, err := repo.GC.Kept(bg, h)
	must(t, err)
	listed, err := repo.GC.Stored(bg, id)
	if must(t, err); kept > listed || kept < listed*99/100 {
		t.Errorf("%s keeps %d bytes by its head, and %d by a listing", id, kept, listed)
	}
	return kept
}

func TestAHeadTellsWhatAnActorKeeps(t *testing.T) {
	for name, c := range map[string]struct {
		generations int
		options     map[int]CommitOptions
		forkFrom    int
	}{
		"running":      {3, map[int]CommitOptions{1: {Name: "label"}}, 2},
		"suspended":    {20, map[int]CommitOptions{19: {Handover: &heads.Owner{}}}, 20},
		"often forked": {200, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			_, repo, a := newActor(t)
			for i := range c.generations {
				a.write("m", 0, 50, uint64(i+1))
				u, err := a.upload(bg)
				must(t, err)
				_, err = a.Commit(bg, u, c.options[i])
				if must(t, err); i < c.forkFrom {
					continue
				}
				fork, err := repo.Heads.Fork(bg, "a", 0, fmt.Sprint("fork", i), spec.Actor{})
				if must(t, err); measure(t, repo, fork.ID) != 0 {
					t.Error("a new fork stores something")
				}
			}
			must(t, repo.GC.Sweep(bg, "a"))
			if measure(t, repo, "a") == 0 {
				t.Error("the actor stores nothing")
			}
		})
	}
}

func TestAHeadLeavesOutWhatNoForkReadsAnyMore(t *testing.T) {
	_, repo, a := newActor(t)
	for i, name := range []string{"shared", "rewritten", "last"} {
		a.write(name, 0, 500, uint64(1000*(i+1)))
		a.save(t)
	}
	b := a.branch(t)
	b.write("rewritten", 0, 500, 9000)
	middle := b.save(t).ID
	b.branch(t)
	whole := measure(t, repo, "a")
	discardActor(t, repo, "a")
	discardActor(t, repo, middle)
	if left := measure(t, repo, "a"); left > whole*3/4 {
		t.Errorf("%d of %d bytes are left", left, whole)
	}
}
