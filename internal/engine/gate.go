package engine

import (
	"context"
	"math"

	"golang.org/x/sync/semaphore"
)

// A gate is a lock that many may enter at once, unless one has shut it. Entering can be
// given up, because a held tree keeps it shut for as long as its holder likes.
type gate struct{ slots *semaphore.Weighted }

const gateWidth = math.MaxInt32

func newGate() gate { return gate{semaphore.NewWeighted(gateWidth)} }

func (g gate) enter(ctx context.Context) error {
	if g.slots.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (g gate) leave() { g.slots.Release(1) }

// shut waits until everyone has left.
func (g gate) shut() { _ = g.slots.Acquire(context.Background(), gateWidth) }

func (g gate) open() { g.slots.Release(gateWidth) }
