package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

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
	return r.orSweeper(ctx, id, r.sweep(ctx, r.warrant(h, func(Head) bool { return true }), keys, h, h.manifests(), nil, h.running))
}

// StrayTime is how long after its caller has given it up an upload may still land.
const StrayTime = 15 * time.Second

// SweepStrays is for an instance that has just ended. Once its last uploads have landed, it sweeps the actor, unless
// the instance was tidy and the actor has another, which will. It waits out an outage of the store until ctx ends.
func (r *Repo) SweepStrays(ctx context.Context, id string, tidy bool) error {
	if err := timers.Sleep(ctx, StrayTime); err != nil {
		return err
	}
	return retry.Do(ctx, time.Second, time.Minute, func() error {
		h, err := r.Head(ctx, id)
		if err == nil && (!tidy || !h.owned()) {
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
	err = unlessUnwarranted(w.repo.sweep(ctx, warrant, keys, h, unknown, followed, func(key string) bool {
		// A commit of this writer has fenced any other writer of its epoch.
		return h.running(key) && !committed && !w.wrote(key)
	}))
	return w.repo.orSweeper(ctx, w.id, err)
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
	needed := h.needs(reached)
	for _, key := range spared {
		needed[key] = true
	}
	unborn := h.Generation == 0 && h.State != Removed
	err = r.delete(ctx, warrant, slices.DeleteFunc(keys, func(key string) bool {
		return needed[key] || inFlight(key) || unborn && strings.HasPrefix(key, seedPrefix(h.ID))
	}))
	if errors.Is(err, errUnwarranted) {
		return err
	}
	return errors.Join(err, r.tendParent(ctx, h, reached, needed), r.dropAbandonedPins(ctx, h))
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
