//go:build known

package sim

import (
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
