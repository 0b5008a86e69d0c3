// Package lull makes bulk work give way to actors that stand still in a move.
//
// A blackout is the filling of memory and a few round trips, and each of those would wait behind whatever fills the processors
// and the link. So an actor stops only once that work has ended, and none begins until it runs. See journal/short-blackouts.md.
package lull

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// An actor answers within AnswerTime of the end of its hold.
	AnswerTime = 150 * time.Millisecond
	// Longest bounds each hold, and each wait.
	Longest = time.Second
)

// A Gate is what one kind of bulk work passes. The zero value is open. Goroutines may share it.
type Gate struct {
	mu sync.Mutex
	// holds has, for each actor that is about to stop or has yet to answer, the timer that ends its hold.
	holds map[string]*time.Timer
	// passing counts the pieces of work that are under way.
	passing int
}

// Pass returns once no actor holds the gate. Done follows the piece of work.
func (g *Gate) Pass(ctx context.Context) (done func()) {
	g.outwait(ctx, func() bool { return len(g.holds) == 0 }, func() { g.passing++ })
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.passing--
	}
}

// Hold shuts the gate for an actor, or keeps it shut. It does not wait. Release does nothing once that actor has taken a later hold.
func (g *Gate) Hold(id string) (release func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holdLocked(id, Longest)
	mine := g.holds[id]
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.holds[id] == mine {
			g.holdLocked(id, AnswerTime)
		}
	}
}

// Clear shuts the gate for an actor, and returns once the work under way has ended.
func (g *Gate) Clear(ctx context.Context, id string) {
	g.Hold(id)
	g.outwait(ctx, func() bool { return g.passing == 0 }, func() { g.holdLocked(id, Longest) })
}

// AwaitTurn is Clear, once no other actor holds the gate.
func (g *Gate) AwaitTurn(ctx context.Context, id string) {
	alone := func() bool { return len(g.holds) == 0 || len(g.holds) == 1 && g.holds[id] != nil }
	g.outwait(ctx, alone, func() { g.holdLocked(id, Longest) })
	g.Clear(ctx, id)
}

func (g *Gate) holdLocked(id string, d time.Duration) {
	if g.holds == nil {
		g.holds = map[string]*time.Timer{}
	}
	var lapse *time.Timer
	lapse = time.AfterFunc(d, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.holds[id] == lapse {
			delete(g.holds, id)
		}
	})
	g.holds[id] = lapse
}

// outwait calls then once over reports true, or it has waited long enough. Both are called under the lock.
func (g *Gate) outwait(ctx context.Context, over func() bool, then func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for began := time.Now(); !over() && time.Since(began) < Longest && ctx.Err() == nil; {
		g.mu.Unlock()
		_ = timers.Sleep(ctx, 5*time.Millisecond)
		g.mu.Lock()
	}
	then()
}
