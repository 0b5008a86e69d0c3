package snapshot

import (
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
)

func TestAHeadTellsWhatAnActorKeepsWithoutAListing(t *testing.T) {
	_, repo, a := newActor(t)
	for i, name := range []string{"", "label", ""} {
		a.write("m", 0, 500, uint64(i+1))
		u, err := a.upload(bg)
		must(t, err)
		_, err = a.Commit(bg, u, CommitOptions{Name: name})
		must(t, err)
	}
	_, err := repo.Heads.Fork(bg, "a", 0, "fork", spec.Actor{})
	must(t, err)
	for _, id := range []string{"a", "fork"} {
		h, err := repo.Heads.Get(bg, id)
		must(t, err)
		kept, err := repo.GC.Kept(bg, h)
		must(t, err)
		listed, err := repo.GC.Stored(bg, id)
		if must(t, err); kept > listed || kept < listed*99/100 || (kept == 0) != (id == "fork") {
			t.Errorf("%s keeps %d bytes by its head, and %d by a listing", id, kept, listed)
		}
	}
}
