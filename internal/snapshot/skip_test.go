package snapshot

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestOnlyAHeadThatIsBehindIsSkippedAndOnlyOnce(t *testing.T) {
	store := blobtest.NewMemory()
	repo := NewRepo(store)
	_, err := repo.Create(bg, "a", spec.Actor{Name: "a"}, Owner{Node: "n", Lease: "1"})
	must(t, err)
	level, err := repo.CatchUp(bg, "a", 1, 7)
	must(t, err)
	backup, _, err := store.Get(bg, headPrefix+"a")
	must(t, err)
	for reached, behind := range map[Numbers]bool{{}: false, {1, 7}: false, {2, 7}: true, {1, 8}: true, {1, 3*Skipped - 1}: true} {
		_, err := store.Put(bg, headPrefix+"a", backup, blob.Condition{})
		must(t, err)
		stale, err := repo.read(bg, "a")
		must(t, err)
		h, skipped, err := repo.HeadPast(bg, "a", reached)
		must(t, err)
		if skipped != behind || (h.Token != level.Token) != behind || (len(h.Losses) == 1) != behind ||
			behind && h.Epoch <= reached.Epoch || h.next() <= reached.Generation {
			t.Errorf("after %v: skipped is %v, and the head %+v", reached, skipped, h)
		}
		if late, err := repo.pass(bg, stale, nil, reached); err != nil || late.Token != h.Token {
			t.Errorf("after %v: one who read it earlier leaves %+v: %v", reached, late, err)
		}
	}

	must(t, repo.Remove(bg, "a"))
	if h, skipped, err := repo.HeadPast(bg, "a", Numbers{9 * Skipped, 9}); err != nil || skipped || len(h.Losses) > 0 {
		t.Errorf("a tombstone becomes %+v: %v", h, err)
	}
	if _, _, err := repo.HeadPast(bg, "b", Numbers{9, 9}); !errors.Is(err, ErrNotFound) {
		t.Errorf("a missing head gives %v", err)
	}
}
