//go:build known

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

func TestKnownAFollowerThatIsCutOffBeyondItsLeaseLosesItsCut(t *testing.T) {
	s, owner, holder := streaming(1)
	s.Run(time.Second)
	owner.Kill()
	holder.ControllersCutUntil = s.now + lease.TTL + 2*time.Second
	holder.StoreCutUntil = holder.ControllersCutUntil
	s.Run(time.Minute)
	if s.Adoptions != 1 {
		t.Errorf("the cut that %s had is lost", holder.Name)
	}
}

// Each follower's first report to the new leader has a cut, and neither says which is the later.
func TestKnownANewLeaderTakesTheCutOfAReplacedFollower(t *testing.T) {
	s, owner, old := streaming(1)
	s.Run(time.Second)
	next := s.Workers[slices.IndexFunc(s.Workers, func(w *Worker) bool { return w != owner && w != old })]
	owner.ControllersCutUntil, next.ControllersCutUntil = s.now+time.Hour, s.now+100*time.Millisecond
	owner.Stream("a0", next)
	s.Run(10 * time.Millisecond)
	newest := next.run.cuts["a0"]
	owner.Kill()
	s.Elect(0)
	if s.Run(time.Minute); s.heads["a0"].manifest.Key != newest.Manifest.Key {
		t.Errorf("the cut that %s had is lost, and %d older ones are adopted", next.Name, s.Adoptions)
	}
}
