package worker

import (
	"context"
	"sync"

	"github.com/stet-run/stet/internal/base/lull"
	"github.com/stet-run/stet/internal/node/life"
)

// This file leaves a source's link to the actors that stand still in their moves.

// gates returns those of the worker's uploads and of its deliveries to followers.
func (l *lives) gates() []*lull.Gate {
	gates := []*lull.Gate{&l.peers.Departures}
	if host := l.worker.actors(); host != nil {
		gates = append(gates, host.Departures())
	}
	return gates
}

// awaitTurn returns once the target is free for a move's blackout, and the source's link is too.
func (l *lives) awaitTurn(ctx context.Context, s *life.Step) error {
	var clearing sync.WaitGroup
	defer clearing.Wait()
	for _, gate := range l.gates() {
		clearing.Go(func() { gate.Clear(ctx, s.ID) })
	}
	return l.peers.warm(ctx, s.Address, s.ID, true)
}

// holdLink keeps the link clear through a step of a move's blackout, and until the next one has begun.
func (l *lives) holdLink(s *life.Step) (done func()) {
	var releases []func()
	if s.Kind == life.Cut && s.Address != "" || s.Kind == life.Send && s.Order.Kind == life.Prepare || s.Kind == life.Commit && s.Owner.Node != "" {
		for _, gate := range l.gates() {
			releases = append(releases, gate.Hold(s.ID))
		}
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}
