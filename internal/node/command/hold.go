package command

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/node/save"
)

// This file holds a running command's output until a cut with it is off the worker. The command that a failover
// restores has then written all that its readers have had. See journal/holding-output.md.

const (
	// Output waits for brief before a cut is asked for. A command that ends by then needs none.
	brief = 100 * time.Millisecond
	// A set's readers ask for a cut every urgeEvery, and for urgeBurst in a row.
	urgeEvery, urgeBurst = time.Second, 4
	// holdPatience is how long output waits for a cut. None waits after that, until a cut has got through.
	holdPatience = 10 * time.Second
	// maxHeld bytes of log end a hold, so that the command never waits for one.
	maxHeld = maxAhead / 2
	// A command remembers where the last maxCuts found its log to end.
	maxCuts = 64
)

// A Gate returns once a reader may be shown the log's record at an offset, or the exit code if the log ends there.
// It says how far the log may be shown, and gives the exit code if that may be.
type Gate func(ctx context.Context, c *Command, offset int64) (end int64, exit *int, _ error)

// Saving returns a Gate that shows nothing before a later call of save has returned. One call serves all that has gathered.
func Saving(save func(context.Context) error) Gate {
	return func(ctx context.Context, c *Command, _ int64) (int64, *int, error) {
		end, exit := c.progress()
		return end, exit, save(ctx)
	}
}

// A cutEnd is where a log ended at the cut that began a moment.
type cutEnd struct {
	moment save.Moment
	end    int64
}

func (c *Command) noteCutLocked(moment save.Moment) {
	if end, n := c.journal.End(), len(c.cuts); n == 0 || c.cuts[n-1].end < end {
		c.cuts = append(c.cuts[max(0, n+1-maxCuts):], cutEnd{moment, end})
	}
}

// holds is what the holds of a set share.
type holds struct {
	urges *rate.Limiter
	// stuck, unless nil, is the moment before which all were protected when a hold ran out of patience.
	stuck atomic.Pointer[save.Moment]
	// lifted ends once nothing is held any more.
	lifted context.Context
	lift   context.CancelFunc
}

func newHolds() *holds {
	h := &holds{urges: rate.NewLimiter(rate.Every(urgeEvery), urgeBurst)}
	h.lifted, h.lift = context.WithCancel(context.Background())
	return h
}

// LiftHolds lets all output pass, as the actor exits or is removed. No later instance would show what is held.
// It returns once the commands' owners have taken that, or after a moment.
func (s *Set) LiftHolds() {
	s.holds.lift()
	ctx, cancel := context.WithTimeout(s.ctx, brief)
	defer cancel()
	for _, c := range s.List() {
		if c.await(ctx, func() bool { return c.owners == 0 || c.now.Sent == c.now.At }) == nil {
			c.mu.Unlock()
		}
	}
}

// A Hold is one reader's wait for cuts. It promises nothing.
type Hold struct {
	Actor save.Protector
	// Heard reports whether the instance may be heard at this instant.
	Heard func() bool
	// Save, if not nil, begins a checkpoint that the exit code will wait for, and may be repeated. The last output then waits for that cut too.
	Save func()

	// input is how much the command had taken when output last passed.
	input uint64
}

// A heldView is a command's state at one instant.
type heldView struct {
	// protected is how far the log is.
	end, protected int64
	exit           *int
	input          uint64
	// converses says that the command has had input since its reader last got output, and may get more.
	converses bool
	changed   <-chan struct{}
}

func (h *Hold) view(c *Command, protected save.Moment) heldView {
	c.mu.Lock()
	defer c.mu.Unlock()
	v := heldView{end: c.journal.End(), exit: c.now.Exit, input: c.now.Input, converses: c.now.Input > h.input && !c.now.InputEnded, changed: c.changed}
	for _, cut := range slices.Backward(c.cuts) {
		if cut.moment <= protected {
			v.protected = cut.end
			break
		}
	}
	return v
}

// Gate is a [Gate]. Once the command has ended, the rest of its output passes with the exit code, as no reader comes back for more.
func (h *Hold) Gate(ctx context.Context, c *Command, offset int64) (int64, *int, error) {
	const step = brief / 2
	var waits sync.WaitGroup
	defer waits.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shared, began, urged := c.set.holds, time.Now(), false
	var advanced chan struct{}
	lifted := shared.lifted.Done()
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	for {
		protected := h.Actor.Protected()
		v, waited := h.view(c, protected), time.Since(began)
		passes := lifted == nil || v.end-offset >= maxHeld || v.exit != nil && (h.Save == nil || offset >= v.end)
		if waited >= holdPatience {
			shared.stuck.Store(&protected)
		}
		switch stuck := shared.stuck.Load(); {
		case v.protected > offset:
			v.end, v.exit, passes = v.protected, nil, true
		case passes, stuck != nil && *stuck == protected:
			passes = true
		case v.exit != nil:
			h.Save()
		case urged || waited < brief && !v.converses:
		case h.Actor.Cheap() && shared.urges.Allow():
			urged = h.Actor.Urge()
		default: // Whoever waits for an answer must not wait for a routine cut.
			passes = v.converses
		}
		if passes && h.Heard() {
			// The caller may build on the command, so a failover should not undo that for long.
			if v.exit != nil && h.Save == nil && v.protected < v.end && h.Actor.Cheap() && shared.urges.Allow() {
				h.Actor.Urge()
			}
			h.input = v.input
			return v.end, v.exit, nil
		}
		if advanced == nil {
			woken := make(chan struct{})
			advanced = woken
			waits.Go(func() {
				if _, err := h.Actor.AwaitProtected(ctx, protected); err == nil {
					close(woken)
				}
			})
		}
		select {
		case <-advanced:
			advanced = nil
		case <-lifted:
			lifted = nil
		case <-v.changed:
		case <-ticker.C:
		case <-ctx.Done():
			return 0, nil, context.Cause(ctx)
		}
	}
}
