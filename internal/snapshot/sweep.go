package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// abandonedFork is how long a pin waits for its fork's head before the fork is called off.
const abandonedFork = time.Hour

// pinsPerSweep is how many old pins one sweep asks about. A template has one for each fork, and is swept whenever a fork goes.
const pinsPerSweep = 8

// Sweep deletes the objects of an actor that nothing needs any more. It leaves those
// of a running epoch to its writer. Anyone may call it at any time.
func (r *Repo) Sweep(ctx context.Context, id string) error {
	keys, err := r.keys(ctx, id)
	if err != nil {
		return err
	}
	h, err := r.Head(ctx, id)
	if err != nil {
		return err
	}
	return r.sweep(ctx, r.warrant(h, func(Head) bool { return true }), keys, h, h.manifests(), nil, h.running)
}

// StrayTime is how long after its caller has given it up an upload may still land.
const StrayTime = 15 * time.Second

// SweepStrays is for an instance that has just ended. If its actor turns out to have been removed, it deletes the uploads
// that landed after that removal's sweep. It waits for them, and waits out an outage of the store until ctx ends.
func (r *Repo) SweepStrays(ctx context.Context, id string) error {
	if err := timers.Sleep(ctx, StrayTime); err != nil {
		return err
	}
	return retry.Do(ctx, time.Second, time.Minute, func() error {
		h, err := r.Head(ctx, id)
		if err == nil && h.State == Removed {
			err = r.Sweep(ctx, id)
		}
		if isDamage(err) {
			return retry.Stop(err)
		}
		return err
	})
}

// Sweep is [Repo.Sweep], and also collects what this epoch has finished with.
// [Writer.Collect] calls it when there is cause. It does nothing once the writer is fenced.
func (w *Writer) Sweep(ctx context.Context) (err error) {
	w.mu.Lock()
	committed, warrant := w.wrote(w.head.Latest().Manifest.Key), w.warrantLocked()
	w.ledger.untidy = w.ledger.untidy && !committed
	w.mu.Unlock()
	defer func() {
		if err != nil {
			w.markUntidy()
		}
	}()
	if err := errors.Join(w.findGarbage(ctx), w.deleteGarbage(ctx)); err != nil {
		return err
	}
	keys, err := w.repo.keys(ctx, w.id)
	if err != nil {
		return err
	}
	followed := w.followed()
	h, err := w.repo.Head(ctx, w.id)
	if err != nil {
		return err
	}
	if !warrant.holds(h) {
		w.markUntidy()
		return nil
	}
	// After a recovery the head may keep generations that the ledger has finished with.
	unknown := slices.DeleteFunc(h.manifests(), func(ref Ref) bool { return h.Recovery == "" && w.wrote(ref.Key) })
	return unlessUnwarranted(w.repo.sweep(ctx, warrant, keys, h, unknown, followed, func(key string) bool {
		// A commit of this writer has fenced any other writer of its epoch.
		return h.running(key) && !committed && !w.wrote(key)
	}))
}

// running reports whether a key is of the epoch that may still commit.
func (h Head) running(key string) bool {
	return h.owned() && strings.HasPrefix(key, fmt.Sprint(dataPrefix(h.ID), h.Epoch, "-"))
}

func (r *Repo) keys(ctx context.Context, id string) ([]string, error) {
	return r.keysUnder(ctx, dataPrefix(id))
}

func (r *Repo) keysUnder(ctx context.Context, prefix string) (keys []string, _ error) {
	for o, err := range r.store.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, o.Key)
	}
	return keys, nil
}

// sweep deletes those keys that are not reached from manifests, spared or in flight.
// The keys must have been listed before h was read, so that h is at least as new as any of them.
func (r *Repo) sweep(ctx context.Context, warrant *warrant, keys []string, h Head, manifests []Ref, spared []string, inFlight func(key string) bool) error {
	reached, err := r.reachedFrom(ctx, h, manifests, nil)
	if err != nil {
		return err
	}
	needed, shares := map[string]bool{}, false
	for _, list := range append(slices.Collect(maps.Values(reached)), spared) {
		for _, key := range list {
			needed[key] = true
			shares = shares || !strings.HasPrefix(key, dataPrefix(h.ID))
		}
	}
	unborn := h.Generation == 0 && h.State != Removed
	err = r.delete(ctx, warrant, slices.DeleteFunc(keys, func(key string) bool {
		return needed[key] || inFlight(key) || unborn && strings.HasPrefix(key, seedPrefix(h.ID))
	}))
	if errors.Is(err, errUnwarranted) {
		return err
	}
	if h.Parent != "" && !shares {
		err = errors.Join(err, r.leaveParent(ctx, h))
	}
	return errors.Join(err, r.dropAbandonedPins(ctx, h))
}

// reachedFrom is reached for some manifests of h, of which a recovery may have lost some.
func (r *Repo) reachedFrom(ctx context.Context, h Head, manifests []Ref, known map[Ref][]string) (map[Ref][]string, error) {
	for {
		reached, err := r.reached(ctx, manifests, known)
		if !errors.Is(err, blob.ErrNotFound) {
			return reached, err
		}
		unread := manifests[slices.IndexFunc(manifests, func(ref Ref) bool { return reached[ref] == nil })]
		if !r.lostInRecovery(ctx, h, unread) {
			return nil, err
		}
		reached[unread] = []string{unread.Key}
		known = reached
	}
}

// reached returns the keys that each manifest reaches, reading those that known lacks. After an error it has those before the one that failed.
func (r *Repo) reached(ctx context.Context, manifests []Ref, known map[Ref][]string) (map[Ref][]string, error) {
	reached := map[Ref][]string{}
	for _, ref := range manifests {
		if reached[ref] == nil { // All the pins of a template name one manifest.
			reached[ref] = known[ref]
		}
		if reached[ref] != nil {
			continue
		}
		m, err := r.manifest(ctx, ref)
		if err != nil {
			return reached, err
		}
		reached[ref] = m.reads(ref)
	}
	return reached, nil
}

// lostInRecovery reports whether a manifest that was not found may count as reaching nothing. It must be lost, and not collected since
// h was read. The recovery has then pinned anew what forks need. But an owner may still build on what the newest one reached.
func (r *Repo) lostInRecovery(ctx context.Context, h Head, ref Ref) bool {
	if h.Recovery == "" || ref == h.Latest().Manifest {
		return false
	}
	now, err := r.Head(ctx, h.ID)
	return err == nil && slices.Contains(now.manifests(), ref)
}

func (h Head) manifests() (refs []Ref) {
	for _, k := range h.Kept {
		refs = append(refs, k.Manifest)
	}
	for _, p := range h.Pins {
		refs = append(refs, p.Manifest)
	}
	return refs
}

// leaveParent frees what a fork that shares nothing any more had pinned.
func (r *Repo) leaveParent(ctx context.Context, h Head) error {
	err := r.unpin(ctx, h.Parent, h.ID)
	if err == nil {
		err = r.Sweep(ctx, h.Parent)
	} else if errors.Is(err, ErrNotFound) { // A recovery has lost that head.
		err = nil
	}
	if err != nil {
		return err
	}
	_, err = r.update(ctx, h.ID, func(h *Head, _ bool) error {
		h.Parent = ""
		return nil
	})
	return err
}

func (r *Repo) unpin(ctx context.Context, parent, child string) error {
	_, err := r.update(ctx, parent, func(h *Head, _ bool) error {
		h.Pins = slices.DeleteFunc(h.Pins, func(p Pin) bool { return p.Child == child })
		return nil
	})
	return err
}

// dropAbandonedPins calls off the forks that pinned a generation and never wrote a head.
// The tombstone comes first, so that a fork that was only slow fails cleanly.
func (r *Repo) dropAbandonedPins(ctx context.Context, h Head) error {
	old := slices.DeleteFunc(slices.Clone(h.Pins), func(p Pin) bool { return time.Since(p.At) < abandonedFork })
	for _, i := range rand.Perm(len(old))[:min(len(old), pinsPerSweep)] {
		pin := old[i]
		child, err := r.Head(ctx, pin.Child)
		if errors.Is(err, ErrNotFound) {
			child, err = r.create(ctx, Head{ID: pin.Child, State: Removed})
		}
		if errors.Is(err, ErrExists) {
			err = nil
		}
		if err == nil && child.State == Removed && child.Parent == "" {
			err = r.unpin(ctx, h.ID, pin.Child)
		} else if err == nil && pin.relayed() { // Nothing else sweeps one whose forks never came.
			err = r.Sweep(ctx, pin.Child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
