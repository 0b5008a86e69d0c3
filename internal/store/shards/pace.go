package shards

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/store/catalog"
)

// This file decides how much of a node goes to rebuilds.

const (
	// rebuildsAtOnce bounds the shards that one node reads and computes.
	rebuildsAtOnce = 4
	// A turn rests for as long as it has worked for each delayPerRest by which clients wait longer than usual, and for longestRest at most.
	delayPerRest, longestRest = 8 * time.Millisecond, time.Second
	// A delay beyond mostUsual is an overload, to which rebuilds give way though they have not caused it.
	mostUsual = 50 * time.Millisecond
	// A dead node's shard is handed back if it has had no turn for handBackAfter.
	handBackAfter = 500 * time.Millisecond
	// safeMargin is how many more shards a stripe must be able to lose for its repair to give way to clients.
	safeMargin = 2
)

// A share is how many of a node's turns a rebuild takes, and how many rests may follow it.
type share struct{ turns, mostRests int }

var (
	endangered = share{1, 0}
	// A holder must rebuild faster than it misses shards, however busy it is.
	missed = share{1, 1}
	moved  = share{1, 7}
	// Every node makes a dead node's shards.
	orphaned = share{rebuildsAtOnce, 3}
)

// turns lets a few rebuilds run at once, those with the least margin first. The zero value is ready.
type turns struct {
	mu      sync.Mutex
	running int
	waiting []*waiter
	// usual is the clients' delay while the node rebuilds nothing. Used says that it has since the last sample.
	usual time.Duration
	used  bool
}

type waiter struct {
	margin, weight int
	turn           chan struct{}
}

// delay returns how long clients wait for the node's processors and commits.
func (k *Keeper) delay() time.Duration { return k.Local.Lag() + k.Local.Host.CommitTime() }

// sample learns the usual delay. It rises slowly, as others' rebuilds may begin before this node's.
func (t *turns) sample(delay time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.used {
		t.usual += (min(delay, mostUsual) - t.usual) / 16
	}
	t.used = t.running > 0
}

// rest returns for how long a turn stays taken after its work.
func (t *turns) rest(s share, work, delay time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	rests := min(max(delay-t.usual, 0)/delayPerRest, time.Duration(s.mostRests))
	return min(work*rests, longestRest)
}

// take waits for turns. It fails with [catalog.ErrBusy] if another node should be asked instead.
func (t *turns) take(ctx context.Context, margin int, s share) error {
	if s == orphaned {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, handBackAfter, catalog.ErrBusy)
		defer cancel()
	}
	w := &waiter{margin, s.turns, make(chan struct{})}
	t.update(func() { t.waiting, t.used = append(t.waiting, w), true })
	select {
	case <-w.turn:
		return nil
	case <-ctx.Done():
	}
	t.update(func() {
		if i := slices.Index(t.waiting, w); i >= 0 {
			t.waiting = slices.Delete(t.waiting, i, i+1)
		} else {
			t.running -= s.turns
		}
	})
	return context.Cause(ctx)
}

func (t *turns) give(weight int) { t.update(func() { t.running -= weight }) }

func (t *turns) update(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
	slices.SortStableFunc(t.waiting, func(a, b *waiter) int { return a.margin - b.margin })
	for ; t.running < rebuildsAtOnce && len(t.waiting) > 0; t.running, t.waiting = t.running+t.waiting[0].weight, t.waiting[1:] {
		close(t.waiting[0].turn)
	}
}
