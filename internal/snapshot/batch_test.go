package snapshot

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSmallRoutineCommitsLeaveTogether(t *testing.T) {
	store, _, a := newActor(t)
	synctest.Test(t, func(t *testing.T) {
		began, hurry := time.Now(), make(chan struct{})
		close(hurry)
		time.Sleep(batchPeriod / 4)
		store.Groups = 0
		a.AwaitBatch(bg, Stats{}, nil)
		store.Groups = 3
		a.AwaitBatch(bg, Stats{StoredBytes: mostBatched + 1}, nil)
		if a.AwaitBatch(bg, Stats{}, hurry); time.Since(began) != batchPeriod/4 {
			t.Error("a commit waited that gains nothing by it, or that somebody waits for")
		}
		if a.AwaitBatch(bg, Stats{}, nil); time.Since(began) != batchPeriod {
			t.Errorf("it left after %v", time.Since(began))
		}
	})
}
