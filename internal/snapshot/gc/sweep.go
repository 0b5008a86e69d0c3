package gc

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"

	"github.com/stet-run/stet/internal/snapshot/packstore"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

// A Collector frees the storage of the actors in one bucket. Goroutines may share it.
type Collector struct {
	store    blob.Store
	packs    *packstore.Store
	heads    *heads.Table
	recovery *recovery.Service
	sweeper  Sweeper
	pace     *Pace
	removals removals
}

// A Sweeper does each [Collector.Sweep] that needs more than a worker's rights:
// that of an actor which has left, or of a fork which lets go of its ancestors.
type Sweeper func(ctx context.Context, id string) error

// New returns a collector of packs, whose deletions carry the guards of recoveries. The sweeper may be nil.
func New(packs *packstore.Store, recoveries *recovery.Service, sweeper Sweeper, pace *Pace) *Collector {
	return &Collector{store: packs.Bucket(), packs: packs, heads: heads.New(packs), recovery: recoveries, sweeper: sweeper, pace: pace}
}

// Sweep deletes the objects of an actor that nothing needs any more. It leaves those
// of a running epoch to its writer. Anyone may call it at any time.
func (c *Collector) Sweep(ctx context.Context, id string) error {
	keys, err := c.Keys(ctx, id)
	if err != nil {
		return err
	}
	h, err := c.heads.Get(ctx, id)
	if err != nil {
		return err
	}
	if h.State == heads.Removed {
		c.removals.note(id)
	}
	return c.OrSweeper(ctx, id, c.SweepKeys(ctx, c.Warrant(h, func(heads.Head) bool { return true }), keys, h, h.Manifests(), nil, h.InFlight))
}

// StrayTime is how long after its caller has given it up an upload may still land.
const StrayTime = 15 * time.Second

// SweepStrays is for an instance that has just ended. Once its last uploads have landed, it sweeps the actor, unless
// the instance was tidy and the actor has another, which will. It waits out an outage of the store until ctx ends.
func (c *Collector) SweepStrays(ctx context.Context, id string, tidy bool) error {
	if err := timers.Sleep(ctx, StrayTime); err != nil {
		return err
	}
	return retry.Do(ctx, time.Second, time.Minute, func() error {
		h, err := c.heads.Get(ctx, id)
		if err == nil && (!tidy || !h.Owned()) {
			err = c.sweepInTurn(ctx, id)
		}
		if heads.IsDamage(err) {
			return retry.Stop(err)
		}
		return err
	})
}

func (c *Collector) sweepInTurn(ctx context.Context, id string) error {
	for since := time.Now(); !c.MaySweep(ctx, since); {
		if err := timers.Sleep(ctx, paceSlack/2); err != nil {
			return err
		}
	}
	return c.Sweep(ctx, id)
}

// Keys lists an actor's objects.
func (c *Collector) Keys(ctx context.Context, id string) ([]string, error) {
	began := time.Now()
	keys, err := c.packs.KeysUnder(ctx, format.DataPrefix(id))
	c.noteListing(ctx, time.Since(began), err)
	return keys, err
}

// SweepKeys deletes those keys that are not reached from manifests, spared or in flight.
// The keys must have been listed before h was read, so that h is at least as new as any of them.
func (c *Collector) SweepKeys(ctx context.Context, warrant *Warrant, keys []string, h heads.Head, manifests []format.Ref, spared []string, inFlight func(key string) bool) error {
	reached, err := c.ReachedFrom(ctx, h, manifests, nil)
	if err != nil {
		return err
	}
	needed := h.NeededKeys(reached)
	for _, key := range spared {
		needed[key] = true
	}
	unborn := h.Generation == 0 && h.State != heads.Removed
	err = c.Delete(ctx, warrant, slices.DeleteFunc(keys, func(key string) bool {
		return needed[key] || inFlight(key) || unborn && strings.HasPrefix(key, format.SeedPrefix(h.ID))
	}))
	if errors.Is(err, errUnwarranted) {
		return err
	}
	return errors.Join(err, c.tendParent(ctx, h, reached, needed), c.dropAbandonedPins(ctx, h))
}

// ReachedFrom is reached for some manifests of h, of which a recovery may have lost some.
func (c *Collector) ReachedFrom(ctx context.Context, h heads.Head, manifests []format.Ref, known map[format.Ref][]string) (map[format.Ref][]string, error) {
	for {
		reached, err := c.reached(ctx, manifests, known)
		if !errors.Is(err, blob.ErrNotFound) {
			return reached, err
		}
		unread := manifests[slices.IndexFunc(manifests, func(ref format.Ref) bool { return reached[ref] == nil })]
		if !c.lostInRecovery(ctx, h, unread) {
			return nil, err
		}
		reached[unread] = []string{unread.Key}
		known = reached
	}
}

// reached returns the keys that each manifest reaches, reading those that known lacks. After an error it has those before the one that failed.
func (c *Collector) reached(ctx context.Context, manifests []format.Ref, known map[format.Ref][]string) (map[format.Ref][]string, error) {
	reached := map[format.Ref][]string{}
	for _, ref := range manifests {
		if reached[ref] == nil { // All the pins of a template name one manifest.
			reached[ref] = known[ref]
		}
		if reached[ref] != nil {
			continue
		}
		m, err := c.packs.Manifest(ctx, ref)
		if err != nil {
			return reached, err
		}
		reached[ref] = m.Reads(ref)
	}
	return reached, nil
}

// lostInRecovery reports whether a manifest that was not found may count as reaching nothing. It must be lost, and not collected since
// h was read. The recovery has then pinned anew what forks need. But an owner may still build on what the newest one reached.
func (c *Collector) lostInRecovery(ctx context.Context, h heads.Head, ref format.Ref) bool {
	if h.Recovery == "" || ref == h.Latest().Manifest {
		return false
	}
	now, err := c.heads.Get(ctx, h.ID)
	return err == nil && slices.Contains(now.Manifests(), ref)
}

// OrSweeper returns the outcome of a sweep, which the sweeper repeats if the store has refused it.
func (c *Collector) OrSweeper(ctx context.Context, id string, err error) error {
	if c.sweeper != nil && errors.Is(err, blob.ErrNotOwner) {
		return c.sweeper(ctx, id)
	}
	return err
}

// Shed retires and deletes the unnamed history of an actor that has no owner, to make room in the store.
// It leaves an owner's alone: only that knows which generation its restore still reads.
// It reports whether a later call would find nothing more.
func (c *Collector) Shed(ctx context.Context, id string) (finished bool, _ error) {
	now := wallclock.Now()
	h, err := c.heads.Update(ctx, id, func(h *heads.Head, _ bool) error {
		if h.Owned() || !h.Shed(now, nil) {
			return heads.ErrDone
		}
		return nil
	})
	if err != nil || h.Owned() {
		return false, err
	}
	err = c.Sweep(ctx, id)
	return err == nil && !h.Shed(now.AddDate(1, 0, 0), nil), err
}
