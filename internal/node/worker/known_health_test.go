//go:build known

package worker

import (
	"testing"
	"time"
)

// Its actors are expelled once it has been stalled for 30 s.
func TestKnownAHungDiskWithoutACountIsFoundLate(t *testing.T) {
	d := &diskWatch{probe: func() error { <-t.Context().Done(); return nil }, written: func() string { return "" }}
	var waited time.Duration
	for d.look().stalled < 30*time.Second {
		waited += healthEvery
	}
	if waited > time.Minute {
		t.Errorf("its actors wait for %v", waited)
	}
}
