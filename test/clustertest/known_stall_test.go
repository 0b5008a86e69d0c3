//go:build known

package clustertest

import (
	"testing"
	"time"
)

// The target needs 11 s for a rebuild, as a saturated host can.
func TestKnownASlowTargetStallsAMovesConnections(t *testing.T) {
	c := newCluster(t, 1, 2)
	url, host := c.counting("w2", 1)["w2-0"], c.nodes["w1"].host
	host.slow.Lock()
	over := make(chan struct{})
	go func() {
		defer close(over)
		defer host.slow.Unlock()
		for began := time.Now(); time.Since(began) < 11*time.Second && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			if host.reading.Load() == 0 {
				began = time.Now()
			}
		}
	}()
	moved := background(func() error { return errOf(c.Move(c.ctx, "w2-0", "w1")) })
	for {
		began := time.Now()
		if c.get(url + "/count"); time.Since(began) > 10*time.Second {
			t.Errorf("a request has waited %v", time.Since(began))
		}
		select {
		case <-over:
			check(t, moved())
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func TestKnownASlowWorkerWakesAnActorLate(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Suspend(c.ctx, "a"))(t)
	host, began := c.nodes["w1"].host, time.Now()
	host.slow.Lock()
	time.AfterFunc(11*time.Second, host.slow.Unlock)
	if must(c.Resume(c.ctx, "a"))(t); time.Since(began) > 10*time.Second {
		t.Errorf("it has taken %v", time.Since(began))
	}
}
