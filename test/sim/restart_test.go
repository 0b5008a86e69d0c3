package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

// The worker renews its predecessor's lease, and must not keep with that what it cannot run.
func TestARestartWithoutItsStoreStrandsNoActor(t *testing.T) {
	for ms := uint64(0); ms < 400; ms += 1 + 19*min(ms/40, 1) {
		s := cluster(ms, 3, 0)
		s.Create("moving", "w1")
		s.Create("staying", "w1")
		s.Run(2 * time.Second)
		s.Do(func(sc *placement.Scheduler) { sc.Move("moving", "w2") })
		s.Run(time.Duration(ms) * time.Millisecond)
		s.Workers[0].StoreCutUntil = s.now + time.Hour
		s.Workers[0].Restart()
		s.Run(30 * time.Second)
		if moving, staying := s.Running("moving"), s.Running("staying"); len(moving) != 1 || !slices.Equal(staying, []string{"w1"}) || len(s.Violations) > 0 {
			t.Fatalf("after a restart at %d ms they run on %v and %v, with %v", ms, moving, staying, s.Violations)
		}
	}
}
