package engine

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestFailedCutsStopAnActorForAtMostAFiftiethOfItsTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var w waste
		var stopped time.Duration
		longest := rapid.Int64Range(int64(10*time.Millisecond), int64(lastLimit)).Draw(t, "longest")
		began := time.Unix(1e9, 0)
		for now := began; now.Sub(began) < 10*time.Minute; {
			pause := time.Duration(rapid.Int64Range(longest/2, longest).Draw(t, "pause"))
			now, stopped = now.Add(w.wait(now)+pause), stopped+pause
			w.note(now, pause, tracee.ErrBusy)
			if most := now.Sub(began)/wasteShare + wasteAtOnce + pause; stopped > most {
				t.Fatalf("stopped for %v of %v", stopped, now.Sub(began))
			}
		}
		if stopped > 10*time.Minute/50 {
			t.Fatalf("stopped for %v in ten minutes", stopped)
		}
		if w.note(began, 0, nil); w.wait(began) != 0 {
			t.Fatal("a cut must wait after one that succeeded")
		}
	})
}

func TestAttemptsThatAdaptToASlowHostDelayNoOther(t *testing.T) {
	var w waste
	now := time.Unix(1e9, 0)
	for _, err := range []error{ErrAdapting, tracee.ErrWoken, ErrAdapting, tracee.ErrExposed} {
		if w.note(now, wasteAtOnce, err); w.wait(now) != 0 {
			t.Fatalf("the next attempt waits for %v after %q", w.wait(now), err)
		}
	}
}
