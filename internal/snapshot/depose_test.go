package snapshot

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestADeposedInstanceCanNeitherCommitNorChangeItsLease(t *testing.T) {
	repo, w, u := lastCut(t)
	must(t, repo.Heads.Depose(bg, "a", 1, target.Node))
	if h, err := repo.Heads.Get(bg, "a"); err != nil || h.Epoch != 1 {
		t.Fatalf("another worker's deposal leaves %+v, %v", h, err)
	}
	for _, epoch := range []uint64{1, 1, 2} { // It is repeated, and then made again by a new leader.
		must(t, repo.Heads.Depose(bg, "a", epoch, source.Node))
	}
	_, reclaim := repo.Heads.Reclaim(bg, "a", 1, heads.Owner{Node: source.Node, Lease: "2"})
	if _, commit := w.Commit(bg, u, CommitOptions{}); !errors.Is(commit, heads.ErrFenced) || !errors.Is(reclaim, heads.ErrFenced) {
		t.Errorf("a commit gives %v, and a reclaim %v", commit, reclaim)
	}
	h, err := repo.Heads.Takeover(bg, "a", source, target)
	if err != nil || h.Epoch != 4 || len(h.Losses) != 1 || h.Losses[0].Epoch != 1 || !h.Abandoned {
		t.Errorf("the takeover gives %+v, %v", h, err)
	}
}
