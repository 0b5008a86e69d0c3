package engine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// At level n the brake holds the tree for n times brakeHold, and lets it run for brakeRun>>n.
const brakeHold, brakeRun = 8 * time.Millisecond, 8 * time.Millisecond

// A brake slows a tree by stopping it again and again. Unlike a limit on its cgroup, that
// ends with the worker.
type brake struct {
	cutter *cutter
	level  atomic.Int64
	done   chan struct{}
	result chan error
}

// apply sets the level, and starts to brake.
func (b *brake) apply(ctx context.Context, level int) {
	if b.level.Store(int64(level)); b.done == nil {
		b.done, b.result = make(chan struct{}), make(chan error, 1)
		go func() { b.result <- b.run(ctx) }()
	}
}

func (b *brake) run(ctx context.Context) error {
	wait := func(d time.Duration) bool {
		select {
		case <-time.After(d):
			return true
		case <-b.done:
			return false
		}
	}
	for c := b.cutter; ; {
		level := b.level.Load()
		// A stop that fails only lets the tree run on.
		if p, err := c.stop(ctx, 0, tracee.Options{Limit: firstLimit}); err == nil {
			wait(time.Duration(level)*brakeHold - time.Since(p.Began))
			if err := p.end(false); err != nil {
				return err
			}
			c.longest = max(c.longest, time.Since(p.Began))
		}
		if !wait(brakeRun >> level) {
			return nil
		}
	}
}

// release returns once the tree runs freely.
func (b *brake) release() error {
	if b.done == nil {
		return nil
	}
	close(b.done)
	return <-b.result
}
