package actor

import (
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/host/cgroup"
)

// The instance has no volume and no writer, so a step towards a commit would panic.
func TestAKillByTheHostIsNoExit(t *testing.T) {
	in := (&Host{}).newInstance(record{ID: "a"})
	kills := cgroup.Kills{Outside: 1}
	in.oom.look = func(time.Time) (cgroup.Kills, error) { return kills, nil }
	if err := in.Exit(t.Context(), 137); !errors.Is(err, errHostOOM) || !errors.Is(in.Err(), errHostOOM) {
		t.Errorf("the exit gives %v, and the instance %v", err, in.Err())
	}
	kills = cgroup.Kills{}
	if err := in.checkKills(); !errors.Is(err, errHostOOM) {
		t.Errorf("a checkpoint under way is told %v", err)
	}
}
