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

// The first follower still has a cut of that epoch, so its report does not change, and the owner dies before it names it again.
func TestKnownAFollowerThatIsNamedAgainHoldsItsCutUnnoticed(t *testing.T) {
	s, owner, first := streaming(1)
	s.Run(time.Second)
	owner.Stream("a0", s.Workers[slices.IndexFunc(s.Workers, func(w *Worker) bool { return w != owner && w != first })])
	s.Run(2 * time.Second)
	owner.ControllersCutUntil = s.now + time.Hour
	owner.Stream("a0", first)
	s.Run(10 * time.Millisecond)
	newest := first.run.cuts["a0"]
	owner.Kill()
	if s.Run(time.Minute); s.heads["a0"].manifest.Key != newest.Manifest.Key {
		t.Errorf("the cut that %s had is lost, and %d older ones are adopted", first.Name, s.Adoptions)
	}
}
