package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/policy"
)

// prepare does all that can be done while the actor runs.
func (c *cutter) prepare(ctx context.Context) (err error) {
	b := newThrottle(ctx, c.Tree)
	b.settle = func() error { return c.briefStop(ctx, nil, func(*pause) {}) }
	b.still = func(f func() error) error { return c.stillStop(ctx, nil, func(*pause) error { return f() }) }
	defer func() {
		longest, failure := b.release()
		c.longest, err = max(c.longest, longest), errors.Join(err, failure)
	}()
	if err := c.meetNewcomers(ctx); err != nil {
		return err
	}
	if c.Before != nil && c.Hold { // An actor that is leaving may be out of reach from then on.
		err = c.copyAhead(ctx, b, false)
	}
	if c.Before != nil && err == nil {
		err = c.Before(ctx)
	}
	if err != nil {
		return err
	}
	b.Set(c.memory.Level()) // So that few processes start after those that are armed now.
	return c.copyAhead(ctx, b, true)
}

func (c *cutter) copyAhead(ctx context.Context, b *throttle, last bool) error {
	if c.memory.Ready() {
		return nil
	}
	c.memory.Unwatch()
	pids, _ := c.config.Sandbox.Cgroup().Procs() // A group that cannot be read is ending, which the stop reports.
	if err := checkCrowd(len(pids)); err != nil {
		return err
	}
	pids = slices.DeleteFunc(pids, func(pid pidns.HostPID) bool { return pid == c.config.Sandbox.Pid() })
	if unarmed := c.memory.WorthArming(pids); len(unarmed) > 0 {
		if err := c.arm(ctx, unarmed); err != nil {
			return err
		}
	}
	if last && len(pids) <= mostWatched && c.memory.WorthWatching() {
		if err := c.watchShared(ctx, b, pids); err != nil {
			return err
		}
	}
	if err := c.shared.Ahead(ctx, pids, b.Still); err != nil {
		return err
	}
	return c.memory.Ahead(ctx, b, last)
}

// mostWatched is how many processes a watch on shared memory may have to stop for.
const mostWatched = 2 * processBatch

// watchShared spares the pause from hashing large shared memory. If it cannot, that only costs time.
func (c *cutter) watchShared(ctx context.Context, b *throttle, pids []pidns.HostPID) error {
	var unwatched error
	err := c.stillStop(ctx, pids, func(p *pause) error {
		unwatched = errors.Join(c.memory.Watch(p.Procs[1:]), p.Check())
		return nil
	})
	if err == nil && unwatched == nil {
		if unwatched = c.memory.Protect(); unwatched == nil {
			err = b.Settle()
		}
	}
	if err != nil || unwatched != nil {
		c.memory.Unwatch()
	}
	if obstacle.In(err) {
		return nil
	}
	return err
}

// briefStop stops the tree, and of its sleeping threads the wanted ones, while during runs.
func (c *cutter) briefStop(ctx context.Context, wanted []pidns.HostPID, during func(*pause)) error {
	return c.stopWhile(ctx, c.checkpoint.PlanBriefStop(), wanted, func(p *pause) error { during(p); return nil })
}

// stillStop is a brief stop for work that could harm a running actor. It also stops the sleepers that a packet or a near timeout could wake.
func (c *cutter) stillStop(ctx context.Context, wanted []pidns.HostPID, during func(*pause) error) error {
	return c.stopWhile(ctx, c.checkpoint.PlanBriefStop().Still(), wanted, during)
}

func (c *cutter) stopWhile(ctx context.Context, s policy.Stop, wanted []pidns.HostPID, during func(*pause) error) error {
	defer c.rush()()
	p, err := c.stopAll(ctx, s, nil, func(tid pidns.HostPID) bool { return slices.Contains(wanted, tid) })
	if err != nil {
		return err
	}
	err = errors.Join(during(p), p.end(false))
	c.count(time.Since(p.Began))
	return err
}
