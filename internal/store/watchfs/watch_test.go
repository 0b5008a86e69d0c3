package watchfs

import "testing"

func TestAStallCountsWhileItLastsAndALittleLonger(t *testing.T) {
	w := New()
	pass := func(ticks int) {
		for range ticks {
			w.advance()
			w.Time(func() {}) // Quick calls hide no slow one.
		}
	}
	w.Time(func() {
		if pass(30); w.Stall() != 30*tick {
			t.Errorf("during the call: %v", w.Stall())
		}
	})
	if pass(memoryTicks - 1); w.Stall() != 30*tick {
		t.Errorf("just after it: %v", w.Stall())
	}
	if pass(1); w.Stall() != 0 {
		t.Errorf("later: %v", w.Stall())
	}
}
