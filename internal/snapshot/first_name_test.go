package snapshot

import (
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
)

func TestAForkKnowsItsOldestAncestorsName(t *testing.T) {
	_, repo, a := newActor(t)
	a.save(t)
	head, err := repo.Heads.Get(bg, "a")
	must(t, err)
	want := head.Spec.Name
	for _, id := range []string{"b", "c"} {
		head, err = repo.Heads.Fork(bg, head.ID, 0, id, spec.Actor{Name: id})
		if must(t, err); head.FirstName != want || want == "" {
			t.Errorf("%s descends from %q, want %q", id, head.FirstName, want)
		}
	}
}
