//go:build known

package worker

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// The kernel reclaims inside the call that sets the limit. No test may do that, as it can hang the machine.
func TestKnownANewMemoryLimitIsSeenOnlyAtTheNextLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var looks atomic.Int32
		w := new(worker)
		w.examine = func() health { looks.Add(1); runtime.Goexit(); return health{} }
		go w.watchHealth(t.Context())
		if time.Sleep(healthEvery / 2); looks.Load() == 0 {
			t.Errorf("a limit has held for %v unseen", healthEvery/2)
		}
	})
}
