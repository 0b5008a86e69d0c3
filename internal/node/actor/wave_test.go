package actor

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThePiecesOfALoadGiveWayOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWave()
		turn := w.yielder()
		yield := func() { turn(t.Context())() }
		yield()
		time.Sleep(time.Minute)
		defer w.hurry()()
		began := time.Now()
		for range 100 {
			yield()
		}
		if waited := time.Since(began); waited != longestYield {
			t.Errorf("they waited for %v", waited)
		}
	})
}
