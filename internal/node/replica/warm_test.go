package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stet-run/stet/internal/node/restore"
)

func TestATargetThatIsAlsoTheFollowerPreloadsAfterEachRound(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newFedPair(t, dir)
		p.follower.Launch = func(string) *restore.Helpers { return nil }
		for round := range 2 {
			p.offerFor(1)
			p.check(p.follower.Warm(t.Context(), "a"))
			if preloaded := p.follower.copyOf("a").memory.of != nil; preloaded != (round > 0) {
				t.Errorf("after %d rounds it has preloaded: %t", round, preloaded)
			}
		}
	})
}
