package relay

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/save"
)

// A guarded socket holds an outbound connection's bytes for a short time, until a cut with them is off the worker. Its [holdRule] says how long.
type guarded struct {
	gated
	actor   save.Protector
	budgets *holdBudgets
	far     *holdBudget
	// multiplexed is the connection's, and held is [Config.Held].
	multiplexed *atomic.Bool
	held        func(outcome string, delay time.Duration)
	// heard is when input last came.
	heard atomic.Pointer[time.Time]

	// Only Await uses the rest.
	rule holdRule
	// released is the offset before which all may leave.
	released uint64
}

// holdBudgets are an instance's. Goroutines may share them, and the zero value is ready.
type holdBudgets struct {
	mu    sync.Mutex
	actor *holdBudget
	far   map[netip.AddrPort]*holdBudget
}

// of returns the budget of the connections to an address.
func (b *holdBudgets) of(remote netip.AddrPort) *holdBudget {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.actor == nil {
		b.actor = newActorBudget()
	}
	if b.far == nil || len(b.far) >= maxOutbound {
		b.far = map[netip.AddrPort]*holdBudget{}
	}
	if b.far[remote] == nil {
		b.far[remote] = newFarBudget()
	}
	return b.far[remote]
}

func (b *holdBudgets) allow(far *holdBudget, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return far.allows(now) && b.actor.allows(now)
}

func (b *holdBudgets) charge(far *holdBudget, began time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	far.charge(began, now)
	b.actor.charge(began, now)
}

func (g *guarded) Deliver(ctx context.Context, p []byte) error {
	g.heard.Store(new(time.Now()))
	return g.gated.Deliver(ctx, p)
}

// Await never holds an end back, nor the bytes before it: an anchor can give the restored actor all that preceded those.
func (g *guarded) Await(ctx context.Context, offset uint64) (uint64, error) {
	for {
		written, err := g.gated.Await(ctx, offset)
		switch {
		case err != nil:
			return written, err
		case g.released > offset:
			return g.released, nil
		}
		if err := g.hold(ctx, offset, written); err != nil {
			return 0, err
		}
	}
}

// hold returns once it has released some of the bytes from an offset on.
func (g *guarded) hold(ctx context.Context, offset, written uint64) error {
	// oldest is what the next cut holds: all that was seen in the first moment.
	oldest, moment := g.view(offset, written), g.actor.Now()
	for v := oldest; ; {
		action, until := g.rule.next(v)
		switch {
		case action == letGo, v.kind == request && !g.mayUrge(v.now):
			g.release(v)
			return nil
		case v.written-g.rule.released.written > wholeRequest && v.written-1 > offset:
			g.released, g.rule.first = v.written-1, holdView{}
			return nil
		case action == urge:
			return g.urge(ctx, v)
		}
		protected, ended, err := g.linger(ctx, v.written, until, moment, v.kind == acks)
		if err != nil {
			return err
		} else if protected {
			g.release(oldest)
			return nil
		}
		if v = g.view(offset, g.received()); ended {
			g.release(v)
			return nil
		} else if g.actor.Now() == moment {
			oldest = v
		}
	}
}

func (g *guarded) mayUrge(now time.Time) bool {
	switch {
	case !g.budgets.allow(g.far, now):
		g.count("chatty", 0)
	case !g.actor.Cheap():
		if g.count("costly", 0); g.actor.Urge() { // The bytes do not wait for that cut, but are unprotected for less long.
			g.budgets.charge(g.far, now)
		}
	default:
		return true
	}
	return false
}

func (g *guarded) count(outcome string, delay time.Duration) {
	if g.held != nil {
		g.held(outcome, delay)
	}
}

func (g *guarded) release(v holdView) {
	g.released = v.written
	g.rule.release(v)
}

// view looks at the bytes from an offset to written.
func (g *guarded) view(offset, written uint64) holdView {
	const longestGreeting, longestAcks = 8 << 10, 1 << 10
	v := holdView{now: time.Now(), written: written, input: g.delivered.Load()}
	if heard := g.heard.Load(); heard != nil {
		v.heard = *heard
	}
	if written <= longestGreeting || g.multiplexed.Load() && written-offset <= longestAcks {
		flight := make([]byte, written-offset)
		if flight = flight[:g.Peek(flight, offset)]; offset == 0 {
			g.multiplexed.Store(offersHTTP2(flight))
		}
		v.kind = kindOf(flight, g.multiplexed.Load())
	}
	return v
}

// linger waits until a time, or for the actor to write past an offset or end. If routine is set, it also waits for a cut that holds a moment.
func (g *guarded) linger(ctx context.Context, written uint64, until time.Time, moment save.Moment, routine bool) (protected, ended bool, _ error) {
	waiting, stop := context.WithDeadline(ctx, until)
	var cut sync.WaitGroup
	if routine {
		cut.Go(func() {
			_, err := g.actor.AwaitProtected(waiting, moment)
			protected = err == nil
			stop()
		})
	}
	_, err := g.socket.Await(waiting, written)
	stop()
	cut.Wait()
	return protected, errors.Is(err, io.EOF) || errors.Is(err, tunnel.ErrReset), context.Cause(ctx)
}

// urge has a cut taken for the bytes of a view, if it may, and releases them whatever comes of that.
func (g *guarded) urge(ctx context.Context, v holdView) error {
	if v.kind == acks && !g.mayUrge(v.now) {
		g.release(v)
		return nil
	}
	waiting, stop := context.WithTimeout(ctx, cutPatience)
	moment, outcome, since := g.actor.Now(), "protected", g.rule.delayedSince(v)
	var cut sync.WaitGroup
	cut.Go(func() {
		defer stop()
		if err := g.actor.Protect(waiting, moment); errors.Is(err, context.Canceled) {
			outcome = "ended"
		} else if err != nil {
			outcome = "failed"
		}
	})
	for { // What is written before the cut rides on it.
		written, err := g.socket.Await(waiting, v.written)
		if err != nil {
			stop()
		}
		if err != nil || g.actor.Now() != moment {
			break
		}
		v.written = written
	}
	cut.Wait()
	g.budgets.charge(g.far, since)
	g.count(outcome, time.Since(since))
	if ctx.Err() == nil {
		g.release(v)
	}
	return context.Cause(ctx)
}
