//go:build known

package snapshot

import (
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A full store swaps only the heads that travel in a commit stream.
func TestKnownATemplatesHeadStaysSmallHoweverManyForksItHas(t *testing.T) {
	const made, many = 200, 10_000
	store, repo, a := newActor(t)
	a.save(t)
	for range made {
		_, err := repo.Fork(bg, "a", 0, NewID(), spec.Actor{})
		must(t, err)
	}
	head, _, err := store.Get(bg, headPrefix+"a")
	if must(t, err); len(head)*many/made >= blob.MaxCarried {
		t.Errorf("%d forks make a head of %d bytes, so %d make one that a full store refuses", made, len(head), many)
	}
}
