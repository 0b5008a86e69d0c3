package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
)

// A worker that is restarting takes no commands either. With its lease closed, it would have less time to come back.
func TestARemovalLeavesAWorkerItsLeaseForAsLongAsARestartTakes(t *testing.T) {
	for seed := range *seeds / 5 {
		s, w := pair(seed)
		before, _ := w.run.holder.Lease()
		w.ControllersCutUntil = s.now + lease.TTL + time.Second
		s.Run(3 * time.Second) // From here on the leader sends it nothing.
		s.Do(func(sc *placement.Scheduler) { sc.Remove("a") })
		s.Run(30 * time.Second)
		expect(t, s, seed, "")
		if after, _ := w.run.holder.Lease(); after != before {
			t.Fatalf("seed %d: the lease went from %s to %s", seed, before, after)
		}
	}
}

// The worker takes no commands from some seconds into a slow removal, as when its restart begins then.
func TestARestartThatBeginsDuringARemovalKeepsItsLease(t *testing.T) {
	for seed := range *seeds / 5 {
		s, w := pair(seed)
		before, _ := w.run.holder.Lease()
		w.DeafUntil = s.now + 4*time.Second
		s.Do(func(sc *placement.Scheduler) { sc.Remove("a") })
		s.Run(4 * time.Second)
		w.ControllersCutUntil = s.now + 4*time.Second
		s.Run(30 * time.Second)
		expect(t, s, seed, "")
		if after, _ := w.run.holder.Lease(); after != before {
			t.Fatalf("seed %d: the lease went from %s to %s", seed, before, after)
		}
	}
}
