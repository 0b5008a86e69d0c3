package snapshot

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestOnlyAHeadThatIsBehindIsSkippedAndOnlyOnce(t *testing.T) {
	store := blobtest.NewMemory()
	repo := NewRepo(store)
	_, err := repo.Heads.Create(bg, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "n", Lease: "1"})
	must(t, err)
	level, err := repo.Recovery.CatchUp(bg, "a", 1, 7)
	must(t, err)
	backup, _, err := store.Get(bg, format.HeadPrefix+"a")
	must(t, err)
	for reached, behind := range map[heads.Numbers]bool{{}: false, {Epoch: 1, Generation: 7}: false, {Epoch: 2, Generation: 7}: true, {Epoch: 1, Generation: 8}: true, {Epoch: 1, Generation: 3*heads.Skipped - 1}: true} {
		_, err := store.Put(bg, format.HeadPrefix+"a", backup, blob.Condition{})
		must(t, err)
		stale, err := repo.Heads.Read(bg, "a")
		must(t, err)
		h, skipped, err := repo.Recovery.HeadPast(bg, "a", reached)
		must(t, err)
		if skipped != behind || (h.Token != level.Token) != behind || (len(h.Losses) == 1) != behind ||
			behind && h.Epoch <= reached.Epoch || h.NextGeneration() <= reached.Generation {
			t.Errorf("after %v: skipped is %v, and the head %+v", reached, skipped, h)
		}
		if late, err := repo.Recovery.SkipIfBehind(bg, stale, nil, reached); err != nil || late.Token != h.Token {
			t.Errorf("after %v: one who read it earlier leaves %+v: %v", reached, late, err)
		}
	}

	must(t, repo.Heads.Remove(bg, "a"))
	if h, skipped, err := repo.Recovery.HeadPast(bg, "a", heads.Numbers{Epoch: 9 * heads.Skipped, Generation: 9}); err != nil || skipped || len(h.Losses) > 0 {
		t.Errorf("a tombstone becomes %+v: %v", h, err)
	}
	if _, _, err := repo.Recovery.HeadPast(bg, "b", heads.Numbers{Epoch: 9, Generation: 9}); !errors.Is(err, heads.ErrNotFound) {
		t.Errorf("a missing head gives %v", err)
	}
}
