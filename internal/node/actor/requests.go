package actor

import (
	"context"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/node/save"
)

// ask has a cut taken that begins after the call. The caller calls withdraw when it stops waiting.
func (in *saver) ask(label string) (_ <-chan save.Outcome, withdraw func()) {
	reply, answered := make(chan save.Outcome, 1), new(atomic.Bool)
	r := &save.Request{Label: label, Then: func(o save.Outcome) {
		answered.Store(true)
		reply <- o
	}}
	in.tell(func(m *save.Machine) { m.Ask(r) })
	chans.Signal(in.asked)
	return reply, func() {
		if !answered.Load() {
			in.tell(func(m *save.Machine) { m.Withdraw(r) })
		}
	}
}

// Checkpoint takes a cut that begins after the call, and returns its generation once
// that is committed. A label, if not empty, keeps the generation.
func (in *saver) Checkpoint(ctx context.Context, label string) (uint64, error) {
	in.host.repo.Packs.FreshLosses(ctx) // The commit then builds on nothing that the store knows to be lost.
	reply, withdraw := in.ask(label)
	defer withdraw()
	select {
	case outcome := <-reply:
		return outcome.Generation, outcome.Err
	case <-in.ctx.Done():
		return 0, context.Cause(in.ctx)
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
