package priority

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBulkWorkKeepsItsShareThroughARush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func(usual chan struct{}) { bulk = usual }(bulk)
		bulk = make(chan struct{}, 2)
		expect := func(want time.Duration, when string) (done func()) {
			t.Helper()
			began := time.Now()
			done = GiveWay()
			if waited := time.Since(began); waited != want {
				t.Errorf("%s a piece waits %v, want %v", when, waited, want)
			}
			return done
		}
		for range 3 {
			expect(0, "without a rush")
		}
		over := make(chan struct{})
		rushOver.Store(&over)
		first := expect(0, "within the share")
		expect(0, "within the share")
		expect(spurt/2, "beyond the share")()
		time.AfterFunc(time.Millisecond, first)
		expect(time.Millisecond, "for another's place")
		time.AfterFunc(time.Millisecond, func() { close(*rushOver.Swap(nil)) })
		expect(time.Millisecond, "for the end of the rush")
	})
}
