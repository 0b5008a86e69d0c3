package actor

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/life"
)

func TestOneFailedRestoreResetsNoDurableConnection(t *testing.T) {
	for durable, want := range map[bool]int{false: 1, true: 3} {
		in, plan, failures := &parts{host: new(Host), ctx: t.Context()}, life.Plan{}, 0
		for plan.Head.Spec.DurableConnections = durable; !in.host.blamed(plan) && failures <= want; failures++ {
			in.blameConnections(plan, sockets.ErrRelayed)
		}
		if failures != want {
			t.Errorf("durable %v: they are given up after %d failures, want %d", durable, failures, want)
		}
	}
}
