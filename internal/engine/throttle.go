package engine

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// cycles says how long the throttle holds the tree at each level, and how long it then lets it run.
var cycles = [...]struct{ hold, run time.Duration }{
	memory.Slowed:   {15 * time.Millisecond, 5 * time.Millisecond},
	memory.Crawling: {20 * time.Millisecond, 400 * time.Microsecond},
}

const longestHold = 75 * time.Millisecond

// A throttle slows a tree by stopping it again and again. Unlike a limit on its cgroup, that
// ends with the worker. It is a [memory.Throttle].
type throttle struct {
	tree    *Tree
	ctx     context.Context
	done    chan struct{}
	cycling sync.WaitGroup
	settle  func() error // Stops the tree for a moment.
	still   func(func() error) error

	mu      sync.Mutex // Guards the rest.
	level   memory.Level
	turn    chan struct{} // While a crawling tree runs, it is not nil. The next hold closes it.
	longest time.Duration
	err     error
}

func newThrottle(ctx context.Context, t *Tree) *throttle {
	return &throttle{tree: t, ctx: ctx, done: make(chan struct{})}
}

func (b *throttle) Set(level memory.Level) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.level < memory.Slowed && level >= memory.Slowed {
		b.cycling.Go(b.cycle)
	}
	b.level = max(b.level, level)
}

func (b *throttle) AwaitTurn() (done func()) {
	b.mu.Lock()
	turn := b.turn
	b.mu.Unlock()
	if turn != nil {
		<-turn
	}
	return priority.GiveWay()
}

func (b *throttle) Settle() error { return b.settle() }

func (b *throttle) Still(f func() error) error { return b.still(f) }

// hold stops the tree while during runs, which is told how long that took.
func (b *throttle) hold(during func(stopping time.Duration)) error {
	p, err := b.tree.stop(b.ctx, 0, tracee.Options{Limit: policy.FirstLimit, Daring: tracee.LeaveAll})
	if err != nil {
		return err
	}
	during(time.Since(p.Began))
	err = p.end(false)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.longest = max(b.longest, time.Since(p.Began)); err != nil {
		b.err = err
	}
	return err
}

func (b *throttle) cycle() {
	defer b.giveTurn(true)
	relax := func() {}
	defer func() { relax() }()
	for began := time.Now(); ; {
		b.mu.Lock()
		level := b.level
		b.mu.Unlock()
		c := cycles[level]
		work := func(stopping time.Duration) {
			relax()
			b.giveTurn(true)
			// On a busy host the tree has run for longer than it should, which a longer hold makes up for.
			b.wait(min(max(c.hold, 3*time.Since(began)), longestHold) - stopping)
			b.giveTurn(level < memory.Crawling)
			if level == memory.Crawling && priority.Contended() {
				relax, _ = priority.Rush()
			}
			began = time.Now()
		}
		if b.hold(work) != nil {
			work(0) // The tree runs on, and so must the copying.
		}
		if !b.wait(c.run) {
			return
		}
	}
}

// giveTurn lets copying go on, or has it wait.
func (b *throttle) giveTurn(give bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if give && b.turn != nil {
		close(b.turn)
		b.turn = nil
	} else if !give && b.turn == nil {
		b.turn = make(chan struct{})
	}
}

// wait sleeps, and reports whether the throttle is still on.
func (b *throttle) wait(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-b.done:
		return false
	}
}

// release returns once the tree runs freely, with the longest of its stops and any
// failure to end one.
func (b *throttle) release() (time.Duration, error) {
	close(b.done)
	b.cycling.Wait()
	return b.longest, b.err
}
