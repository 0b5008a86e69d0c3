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

func TestAForkThatReturnsToItsFirstTenantHasCrossedTenants(t *testing.T) {
	_, repo, a := newActor(t)
	a.save(t)
	parent := "a"
	for _, name := range []string{"acme/b", "c", "d"} {
		head, err := repo.Heads.Fork(bg, parent, 0, spec.Bare(name), spec.Actor{Name: name})
		if must(t, err); spec.Tenant(head.FirstName) == spec.Tenant(name) {
			t.Errorf("%s descends from %s, so its tenant may export it", name, head.FirstName)
		}
		parent = head.ID
	}
}
