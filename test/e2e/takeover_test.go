package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestAnActorWaitsForAFollowerThatStallsBeyondItsLease(t *testing.T) {
	t.Parallel()
	a := startHot(t, "3", starved, "--lease=5s")
	turn, before := a.ahead()
	a.c.Run("fault", "hang", before.Node) // So that it commits nothing when it hears of its follower's end.
	a.c.Run("fault", "hang", before.Follower)
	a.wipe(before.Node)
	stored := a.stored()
	a.c.Eventually(func() error {
		for _, leader := range []string{"controller-1", "controller-2", "controller-3"} {
			if log, _ := os.ReadFile(a.c.Node(leader).Log); strings.Contains(string(log), "msg=probe ") {
				return nil
			}
		}
		return errors.New("no leader has missed the follower")
	})
	a.c.Run("fault", "resume", before.Follower)
	if now := a.awaitFailover(before); now.RestoredFrom <= stored || turnOf(t, a.Agent) < turn {
		t.Errorf("its follower had turn %d, beyond generation %d, and now: %+v", turn, stored, now)
	}
}
