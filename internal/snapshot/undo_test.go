package snapshot

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestARollbackKeepsItsTargetAndTheHistoryAroundIt(t *testing.T) {
	start := time.Now()
	var h Head
	commit := func(after time.Duration) string {
		h.push(Kept{CutAt: start.Add(after)})
		h.retire(nil)
		var kept []uint64
		for _, k := range h.Kept {
			kept = append(kept, k.Generation)
		}
		return fmt.Sprint(kept)
	}
	for range 3 {
		commit(-time.Hour)
	}
	h.Undo = &Undo{Target: 1, Through: 3, At: start}
	for _, step := range []struct {
		after time.Duration
		want  string
	}{
		{time.Second, "[1 2 3 4]"},
		{KeepFor - time.Second, "[1 2 3 4 5]"},
		{10 * KeepFor, "[1 5 6]"},
		{2 * rollbackPatience, "[6 7]"},
	} {
		if got := commit(step.after); got != step.want {
			t.Errorf("after %v the head keeps %s, want %s", step.after, got, step.want)
		}
	}
}

func TestRepeatedRollbacksKeepBoundedHistory(t *testing.T) {
	for _, step := range []time.Duration{time.Second, 10 * time.Millisecond} {
		now, h := time.Now(), Head{}
		h.push(Kept{CutAt: now, Name: "start"})
		for range 100 {
			h.hold(1, false, now)
			left, at := h.Generation, now
			h.hold(1, true, now)
			for range 20 {
				now = now.Add(step)
				h.push(Kept{CutAt: now})
				h.retire(nil)
			}
			if !h.Undo.keeps(left, at.Add(KeepFor-time.Second)) {
				t.Fatalf("generation %d, which a rollback has left, is not kept for its minute", left)
			}
			if age := now.Sub(h.Kept[1].CutAt); age > 2*KeepFor+step || len(h.Kept) > maxHeld+MaxRecent || len(h.Undo.Earlier) > maxHeld {
				t.Fatalf("the head keeps %d generations, back to %v ago", len(h.Kept), age)
			}
		}
	}
}

func TestFailedRestoresDoNotCrowdOutTheLossBeforeThem(t *testing.T) {
	h := Head{Owner: Owner{Node: "w"}}
	for h.Epoch = 1; h.Epoch <= 20; h.Epoch++ {
		h.lose(Kept{Generation: 7})
	}
	if n := len(h.Losses); n != maxLosses || h.Losses[0].Epoch != 1 || h.Losses[n-1].Epoch != 20 {
		t.Errorf("the head remembers %+v", h.Losses)
	}
}

func TestASkipIsALossOfEveryEpochBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Its clock adds nothing.
		repo := NewRepo(blobtest.NewMemory())
		_, err := repo.Create(bg, "a", spec.Actor{}, Owner{Node: "w", Lease: "1"})
		must(t, err)
		h, err := repo.Skip(bg, "a")
		must(t, err)
		if len(h.Losses) != 1 || h.Losses[0].Requested() || h.Losses[0].Epoch != h.Epoch-1 || h.Epoch != 1+Skipped {
			t.Errorf("in epoch %d the head remembers %+v", h.Epoch, h.Losses)
		}
	})
}
