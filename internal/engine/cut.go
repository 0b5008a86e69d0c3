package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/policy"
)

// CutOptions let the caller take part in a cut. The zero value is a plain cut.
type CutOptions struct {
	// Before runs while the actor still runs, shortly before each attempt to stop it.
	Before func(context.Context) error
	// Stopped runs beside the capture, at most once in a burst. Nothing in the tree runs until it returns.
	// It gives up a flush after the limit, with [obstacle.SlowFlush].
	Stopped func(flushLimit time.Duration) error
	// After ends each burst, and returns its error with any of its own. After an error it undoes what
	// Stopped has done. Without After there is only one burst.
	After func(error) error
	// Hold leaves the tree stopped after a successful cut, until Resume or Close.
	Hold bool
	// Moves says that a held tree is about to be restored elsewhere, and that the time until then counts.
	Moves bool
	// Routine says that nobody has asked for the cut. It then waits, or fails at once, while
	// failed attempts have had their share of the actor's time.
	Routine bool
	// MayBeLong says that the pause is long if nothing else helps, as that of a Hold is.
	// It takes several bursts to get there.
	MayBeLong bool
	// Method says how to capture memory. The default is best.
	Method memory.Method
}

// A Cut is a tree at one instant. Its pages are in the stage.
type Cut struct {
	// State is everything but the pages, for [Describe] and [Tree.Restore].
	State []byte
	// Spaces names the spaces that State needs.
	Spaces    []string
	HostFiles []fileref.HostFile
	// Needs is what another host must have to restore it.
	Needs Features
	// At is the instant.
	At time.Time
	// Pause is the longest that the actor was stopped at a time, apart from a hold.
	Pause time.Duration
	// Memory tells how the memory was captured.
	Memory memory.Stats
	// Hashed is the bytes of shared memory that the pause had to look through.
	Hashed uint64

	state *state
}

// Cut captures the tree. A failure never harms the actor, and the next cut makes up for it. That also replaces this cut's pages in the stage.
//
// It goes on past obstacles for as long as package policy says. If the error still has one, a later call may
// succeed: see [obstacle.In]. State that cannot be saved gives a [*tracee.UnsupportedError].
func (t *Tree) Cut(ctx context.Context, o CutOptions) (*Cut, error) {
	t.checkpointing.Lock()
	defer t.checkpointing.Unlock()
	bound, cancel := t.bound(ctx)
	defer cancel()
	checkpoint := t.policy.Begin(policy.Request{Hold: o.Hold, Routine: o.Routine, MayBeLong: o.MayBeLong, OneBurst: o.After == nil,
		BoundToVDSO: !memory.CallsOutliveVDSO()})
	var (
		c    *cutter // Nil between bursts.
		cut  *Cut
		last policy.Outcome
	)
	for {
		last.CalledOff = ctx.Err() != nil
		plan := checkpoint.Next(time.Now(), last)
		switch last = (policy.Outcome{Err: plan.Err}); plan.Action {
		case policy.BeginBurst:
			if last.Err = errors.Join(t.Loaded(ctx), t.config.Sandbox.Cgroup().CheckFit()); last.Err == nil {
				c = t.beginBurst(bound, checkpoint, o, plan)
			}
		case policy.Attempt:
			cut, last = c.attempt(bound, plan)
		case policy.Wait:
			last.Err = timers.Sleep(bound, plan.Delay+rand.N(plan.Jitter+1))
		case policy.EndBurst:
			if c != nil {
				c.endBurst()
			}
			if c = nil; o.After != nil {
				last.Err = o.After(plan.Err)
			}
		case policy.Finish:
			if plan.Err != nil {
				return nil, plan.Err
			}
			return cut, nil
		}
	}
}

// beginBurst takes the cutting lock, until endBurst.
func (t *Tree) beginBurst(ctx context.Context, checkpoint *policy.Checkpoint, o CutOptions, plan policy.Plan) *cutter {
	t.cutting.Lock()
	t.memory.Method, t.memory.Leaving, t.memory.Awaited, t.memory.Insistent = o.Method, o.Hold, o.Hold && o.Moves, plan.MayBeLong
	return &cutter{Tree: t, CutOptions: o, checkpoint: checkpoint, endTurn: t.memory.AwaitTurn(ctx)}
}

func (c *cutter) endBurst() {
	c.endTurn()
	c.memory.Unwatch()
	c.cutting.Unlock()
}
