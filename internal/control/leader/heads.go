package leader

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Heads reads actors' heads, in the light of what the leader remembers, and orders the changes that users make to them.
type Heads struct {
	t *Term
	// followed names the last recovery of the store since which all heads have been looked at.
	followed atomic.Pointer[string]
	// turns has a key for each actor's ID.
	turns keylock.Map
	// wrapped has, by ID, the [heads.Head.Keys] of listed actors.
	wrapped sync.Map
	// damagedNames has, by ID, the names that damaged heads have shown.
	damagedNames sync.Map
	// rewrapping has the IDs of those whose keys are being written. An order waits for that.
	rewrapping keylock.Map
	// ringReads bounds the reads of keys, which a whole zone's standbys can need at once.
	ringReads *semaphore.Weighted
}

func newHeads(t *Term, followed string) *Heads {
	hs := &Heads{t: t, ringReads: semaphore.NewWeighted(256)}
	hs.followed.Store(&followed)
	return hs
}

// Named reads the head of a named actor.
func (hs *Heads) Named(ctx context.Context, name string) (heads.Head, error) {
	v, err := hs.t.Lookup(ctx, name)
	if err != nil {
		return heads.Head{}, err
	}
	return hs.Get(ctx, v.ID)
}

// Get reads the head of the actor with an ID, once it has one.
func (hs *Heads) Get(ctx context.Context, id string) (heads.Head, error) {
	if _, err := hs.t.Watch(ctx, id, func(v placement.View) (bool, error) { return v.Phase != placement.Creating, nil }); err != nil {
		return heads.Head{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	h, err := hs.Stored(ctx, id)
	h.Spec = hs.Spec(h)
	return h, err
}

// [Heads.Each] makes leastReads at a time. It adds one, up to mostReads, whenever none has ended for readGap:
// a store that is busy with a zone's failover takes seconds over each, however few there are.
const leastReads, mostReads, readGap = 64, 1024, 2 * time.Millisecond

// Each calls f, on many goroutines, with the heads of those actors that have one. It repeats reads for as long as the store answers any.
func (hs *Heads) Each(ctx context.Context, ids []string, f func(heads.Head) error) error {
	return request.WhileStoreAnswers(ctx, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(mostReads)
		ended := make(chan struct{}, len(ids))
		for i, id := range ids {
			if i >= leastReads {
				select {
				case <-ended:
				case <-time.After(readGap):
				}
			}
			group.Go(func() error {
				defer func() { ended <- struct{}{} }()
				return hs.visit(ctx, id, f)
			})
		}
		return group.Wait()
	})
}

func (hs *Heads) visit(ctx context.Context, id string, f func(heads.Head) error) error {
	return retry.Do(ctx, 100*time.Millisecond, time.Second, func() error {
		switch h, err := hs.Stored(ctx, id); {
		case errors.Is(err, heads.ErrNotFound) || errors.Is(err, format.ErrCorrupt): // It is being created, or can run nowhere.
			return nil
		case request.FromStore(err):
			return err
		case err != nil:
			return retry.Stop(err)
		default:
			return retry.Stop(f(h))
		}
	})
}

// Spec returns the spec of a head, with the updates that a recovery may have taken out of it. The index has all that were acknowledged.
// The command stays the head's: a restart changes it together with the generation.
func (hs *Heads) Spec(h heads.Head) spec.Actor {
	a := h.Spec
	if !hs.unfollowed(h) {
		return a
	}
	hs.t.look(func(now time.Duration) {
		if v, ok := hs.t.sched.View(now, h.ID); ok && v.Phase != "" && v.Phase != placement.Removed {
			a.Ports, a.Lifetime, a.Expires = v.Spec.Ports, v.Spec.Lifetime, v.Spec.Expires
			// A head from before the sharing may have what was deleted for that, and any update that it lacks may be the sharing.
			a.Shared = a.Shared && v.Spec.Shared && (v.Update == "" || len(h.Updates) == 0 || slices.Contains(h.Updates, v.Update))
			a.Memory, a.CPUs, a.Labels, a.Outbound = v.Spec.Memory, v.Spec.CPUs, v.Spec.Labels, v.Spec.Outbound
			a.Inject, a.Authority = v.Spec.Inject, v.Spec.Authority
			a.Name = v.Spec.Name // It has a new one if it has come back to find its own taken.
		}
	})
	return a
}

// Stored reads a head. One that is behind the numbers which the leader remembers, as after a backup of the store
// was put back, records that loss and is moved past them first.
func (hs *Heads) Stored(ctx context.Context, id string) (heads.Head, error) {
	var reached placement.Numbers
	hs.t.look(func(time.Duration) { reached = hs.t.sched.Reached(id) }) // First, so that only a loss puts the head behind them.
	h, skipped, err := hs.t.config.Repo.Recovery.HeadPast(ctx, id, heads.Numbers(reached))
	if damaged, ok := errors.AsType[*heads.DamagedError](err); ok && damaged.Name != "" {
		hs.damagedNames.Store(id, damaged.Name)
	}
	if err != nil {
		return h, err
	}
	if hs.t.Keys.notice(h); h.Locked() != nil {
		return h, h.Locked()
	}
	hs.noteKeys(h)
	if skipped {
		slog.Warn("the store has lost an actor's newest writes", "actor", id, "epoch", reached.Epoch, "generation", reached.Generation)
		hs.t.do(func(time.Duration) { hs.t.sched.Recovered(id, phases[h.State]) })
	}
	hs.Reach(id, h.Epoch, h.Generation)
	return h, nil
}

// Reach remembers numbers that an actor's head has had. That gives the scheduler nothing to do.
func (hs *Heads) Reach(id string, epoch, generation uint64) {
	hs.t.mu.Lock()
	defer hs.t.mu.Unlock()
	hs.t.sched.Reach(id, placement.Numbers{Epoch: epoch, Generation: generation})
}

// A change that a user makes to a head leaves it alone for a time afterwards, so that a steady stream of them cannot keep a
// worker from swapping it: briefly if the actor runs, and for longer while it is on its way to a worker.
const restRunning, restStarting = 20 * time.Millisecond, 250 * time.Millisecond

// Take waits for the turn to change an actor's head. The caller must call end.
func (hs *Heads) Take(ctx context.Context, id string) (end func(), err error) {
	next, err := hs.turns.Lock(ctx, id)
	return func() {
		switch v, _ := hs.t.Actor(id); v.State {
		case placement.StateRunning:
			time.AfterFunc(restRunning, next)
		case placement.StateStarting, placement.StateMoving, placement.StateUnreachable:
			time.AfterFunc(restStarting, next)
		default:
			next()
		}
	}, err
}
