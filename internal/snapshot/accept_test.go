package snapshot

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAHeadThatWasSeenIsAcceptedOnlyWhileItIsTheOwners(t *testing.T) {
	for name, c := range map[string]struct {
		between func(*Repo) (heads.Head, error)
		want    error
	}{
		"nothing":       {func(*Repo) (heads.Head, error) { return heads.Head{}, nil }, nil},
		"a recovery":    {func(r *Repo) (heads.Head, error) { return r.Heads.Mark(bg, "a", "r") }, nil},
		"a later owner": {func(r *Repo) (heads.Head, error) { return r.Heads.Takeover(bg, "a", target, source) }, heads.ErrFenced},
	} {
		repo, w, u := lastCut(t)
		_, err := w.Commit(bg, u, CommitOptions{Handover: &target, Accepts: true})
		must(t, err)
		seen, err := repo.Heads.Existing(bg, "a")
		must(t, err)
		_, err = c.between(repo)
		must(t, err)
		_, got := repo.Heads.AcceptSeen(bg, seen)
		h, err := repo.Heads.Get(bg, "a")
		must(t, err)
		if !errors.Is(got, c.want) || (h.Owner == target && !h.Unrun) != (c.want == nil) {
			t.Errorf("after %s: got %v, and the head %+v", name, got, h)
		}
	}
}
