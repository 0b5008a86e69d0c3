//go:build known

package clustertest

import (
	"testing"

	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func TestKnownANewLeaderForgetsAnActorUnderAnEarlierKey(t *testing.T) {
	c, _, key := lackingAKey(t)
	c.kill("c1")
	choice, _, err := keyring.NewCluster(key).ReadChoice(c.ctx, c.store)
	if check(t, err); choice.Complete {
		t.Error("WRONG: the next leader would read that every actor is under the key")
	}
}
