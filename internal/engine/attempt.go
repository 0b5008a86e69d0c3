package engine

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A cutter is what the attempts of one burst share. The tree's cutting lock is held while it lives.
type cutter struct {
	*Tree
	CutOptions
	checkpoint *policy.Checkpoint
	longest    time.Duration // Of its pauses.
	endTurn    func()        // At the stages' buffer.

	// The rest is about the current attempt.
	flushLimit time.Duration
	allowForks func()
	paused     time.Duration
	flush      *policy.Flush // Nil unless Stopped has run.
	shielded   bool          // It has wanted a shield.
}

// attempt runs a plan of that name.
func (c *cutter) attempt(ctx context.Context, plan policy.Plan) (*Cut, policy.Outcome) {
	c.flushLimit, c.paused, c.flush, c.shielded = plan.FlushLimit, 0, nil, false
	cut, err := c.try(ctx)
	return cut, policy.Outcome{Err: err, Paused: c.paused, Flush: c.flush, WantedShield: c.shielded}
}

var darings = map[policy.Sleepers]tracee.Daring{
	policy.StopAll: tracee.StopAll, policy.LeaveUntimed: tracee.LeaveUntimed, policy.LeaveSheltered: tracee.LeaveSheltered, policy.LeaveAll: tracee.LeaveAll,
}

// stopAll stops the tree as planned, and with it the sleeping threads that are wanted.
func (c *cutter) stopAll(ctx context.Context, s policy.Stop, beginning func(), wanted func(tid pidns.HostPID) bool) (*pause, error) {
	p, err := c.stop(ctx, 0, tracee.Options{
		Limit: s.Limit, Daring: darings[s.Sleepers], Wanted: wanted, Expected: 2 * c.lastPause, Beginning: beginning,
		Tardy: s.Late, TardyLimit: s.LateLimit, Late: s.Servers, Grace: s.Grace,
		Nudging: s.Nudging, Braking: s.Braking, Lead: s.Lead, Leading: s.Leading,
		EndLingers: !c.Routine, // A move or a shutdown depends on it.
	})
	if c.checkpoint.NoteStop(s, err); errors.Is(err, obstacle.SlowStop) {
		c.count(s.Limit)
	}
	return p, err
}

// stopToCapture stops the tree, if possible in a state that any kernel can go on from.
func (c *cutter) stopToCapture(ctx context.Context, beginning func()) (*pause, error) {
	s := c.checkpoint.PlanStop()
	if c.shared.Large() { // An object that a sleeper frees during the pause would stay charged to the actor.
		s = s.Still()
	}
	p, err := c.stopAll(ctx, s, beginning, c.unknown)
	if err != nil || !s.AvoidsVDSO {
		return p, err
	}
	if t := insideVDSO(p.Procs); t != nil {
		c.count(time.Since(p.Began))
		return nil, errors.Join(obstacle.InVDSO.By(t.Tid), p.end(false))
	}
	return p, nil
}

// rush puts the worker and the actor ahead of all other work, until relax.
func (c *cutter) rush() (relax func()) {
	if !priority.Contended() || !c.checkpoint.MayRush() {
		return func() {}
	}
	relax, _ = priority.RushWith(c.config.Sandbox.Cgroup().Boost)
	return relax
}

func (c *cutter) count(pause time.Duration) {
	c.paused += pause
	c.longest = max(c.longest, pause)
}

// try makes one attempt.
func (c *cutter) try(ctx context.Context) (_ *Cut, err error) {
	c.cuts++
	if err := c.prepare(ctx); err != nil {
		return nil, err
	}
	k := &capture{state: state{Version: version.State.Stamp(version.Oldest)}, objects: c.shared.Begin()}
	k.table = fileref.NewTable(c.config.Sandbox, c.config.HostFiles, &c.finder, k.objects)
	defer k.table.Close()

	c.rest.Store(nil)
	k.rest.inputs = c.inputs()
	relax := c.rush()
	defer relax()
	p, allowForks, err := stopHoldingForks(func(beginning func()) (*pause, error) { return c.stopToCapture(ctx, beginning) })
	if err != nil {
		return nil, err
	}
	c.allowForks = allowForks
	defer allowForks()
	at := time.Now()
	k.splits.note("stopped")
	err = c.capture(p, k)
	k.objects.Close()
	k.table.Mounts.Close() // A file of a tmpfs that stayed open would keep its memory after its removal.
	c.shielded = p.WantedShield()
	if err == nil && c.Hold {
		defer func() {
			if err == nil {
				err = p.Tidy()
			}
			if err == nil {
				c.hold(p)
			} else {
				err = errors.Join(err, p.end(false))
			}
		}()
	} else {
		err = errors.Join(err, p.end(false))
	}
	c.lastPause = time.Since(p.Began)
	c.count(c.lastPause)
	relax()
	k.splits.log(filepath.Base(c.config.Sandbox.Cgroup().UnifiedPath()), p.Began, err)
	if err != nil {
		if k.pages != nil {
			k.pages.Abort()
		}
		return nil, err
	}
	cut, err := c.finish(ctx, p, k)
	if err == nil {
		err = c.memory.TryRebuild(ctx, k.Memory, lineage{new(*k.Tasks)})
	}
	if err != nil {
		return nil, err
	}
	cut.At, cut.Pause = at, c.longest
	k.rest.awake = k.rest.awake || c.foundUnsent(k.Descriptors.Sockets) // The next cut may find that those bytes have left.
	c.mayRest(&k.rest, at, k.Tasks)
	return cut, nil
}
