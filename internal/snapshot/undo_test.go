package snapshot

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestARollbackKeepsItsTargetAndTheHistoryAroundIt(t *testing.T) {
	start := time.Now()
	var h heads.Head
	commit := func(after time.Duration) string {
		h.Push(heads.Kept{CutAt: start.Add(after)})
		h.Retire(nil)
		var kept []uint64
		for _, k := range h.Kept {
			kept = append(kept, k.Generation)
		}
		return fmt.Sprint(kept)
	}
	for range 3 {
		commit(-time.Hour)
	}
	h.Undo = &heads.Undo{Target: 1, Through: 3, At: start}
	for _, step := range []struct {
		after time.Duration
		want  string
	}{
		{time.Second, "[1 2 3 4]"},
		{heads.KeepFor - time.Second, "[1 2 3 4 5]"},
		{10 * heads.KeepFor, "[1 5 6]"},
		{2 * heads.RollbackPatience, "[6 7]"},
	} {
		if got := commit(step.after); got != step.want {
			t.Errorf("after %v the head keeps %s, want %s", step.after, got, step.want)
		}
	}
}

func TestTheStateThatARollbackLeavesStaysForADay(t *testing.T) {
	_, repo, a := newActor(t)
	target := a.save(t).Generation
	left := a.save(t).Generation
	h, err := repo.Heads.Takeover(bg, "a", a.Head().Owner, heads.Owner{})
	must(t, err)
	h, err = repo.Heads.Rollback(bg, h, target)
	must(t, err)
	for _, after := range []time.Duration{time.Hour, heads.KeepLeftFor - time.Hour, heads.KeepLeftFor + time.Hour} {
		h.Push(heads.Kept{CutAt: time.Now().Add(after)})
		if h.Retire(nil); h.KeepsAny(left, left) != (after < heads.KeepLeftFor) {
			t.Errorf("after %v the head keeps %+v", after, h.Kept)
		}
	}
}

func TestASkipIsALossOfEveryEpochBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Its clock adds nothing.
		repo := NewRepo(blobtest.NewMemory())
		_, err := repo.Heads.Create(bg, "a", spec.Actor{}, heads.Owner{Node: "w", Lease: "1"})
		must(t, err)
		h, err := repo.Recovery.Skip(bg, "a")
		must(t, err)
		if len(h.Losses) != 1 || h.Losses[0].Requested() || h.Losses[0].Epoch != h.Epoch-1 || h.Epoch != 1+heads.Skipped {
			t.Errorf("in epoch %d the head remembers %+v", h.Epoch, h.Losses)
		}
	})
}
