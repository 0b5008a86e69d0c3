package heads_test

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestASuspensionKeepsTheTimeSleptBeforeIt(t *testing.T) {
	table, id := snapshot.NewRepo(blobtest.NewMemory()).Heads, format.NewID()
	h, err := table.Create(t.Context(), id, spec.Actor{Name: "a", WakeAt: time.Now().Add(time.Hour)}, heads.Owner{})
	for _, why := range []spec.Rest{spec.Asleep, spec.Paused} {
		if err == nil {
			h, err = table.Suspend(t.Context(), id, why, nil)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	resumed := time.Now().Add(5 * time.Hour)
	if got := h.Slept(resumed, 7*time.Hour).Round(time.Hour); got != 2*time.Hour {
		t.Errorf("it has kept %v of two hours' sleep", got)
	}
	if got := h.Slept(resumed, time.Hour); got != 0 {
		t.Errorf("a later cut has slept for %v", got)
	}
}
