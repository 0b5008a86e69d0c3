package sandbox

import (
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/spec"
)

// Two clusters on one machine can draw the same slot.
func TestAStrangerLeavesTheNumbersOfAnActorThatIsBetweenSandboxes(t *testing.T) {
	t.Parallel()
	actor, stranger := newConfig(t), newConfig(t)
	for spec.Slot(stranger.ID) != spec.Slot(actor.ID) {
		stranger.ID = rand.Text()
	}
	first := startSandbox(t, actor)
	check(t, first.Close())
	for dir, dev := range startSandbox(t, stranger).Devices().Overlays {
		if first.Devices().IsOverlay(dev) {
			t.Errorf("the stranger's %s took %#x", dir, dev)
		}
	}
}

// On a busy machine a child takes that long to close its copies of descriptors. After Close, any mount could take the number.
func TestCloseWaitsForAnOverlaysLateUser(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, newConfig(t))
	late, err := s.Open("/usr", unix.O_PATH)
	check(t, err)
	began := time.Now()
	letGo := time.AfterFunc(400*time.Millisecond, func() { late.Close() })
	check(t, s.Close())
	if letGo.Stop() {
		if took := time.Since(began); took < time.Second {
			t.Errorf("Close left the overlay's number to chance after %v", took)
		}
		late.Close()
	}
}
