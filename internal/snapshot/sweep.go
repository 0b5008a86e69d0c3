package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// abandonedFork is how long a pin waits for its fork's head before the fork is called off.
const abandonedFork = time.Hour

// Sweep deletes the objects of an actor that nothing needs any more. It leaves those
// of a running epoch to [Writer.Sweep]. Anyone may call it at any time.
func (r *Repo) Sweep(ctx context.Context, id string) error {
	_, err := r.sweep(ctx, id, nil, func(Head, string) bool { return true })
	return err
}

// Sweep is [Repo.Sweep], and also collects what this epoch has finished with.
func (w *Writer) Sweep(ctx context.Context) (err error) {
	w.sweeping.Lock()
	defer w.sweeping.Unlock()
	w.mu.Lock()
	settled := w.settled
	w.mu.Unlock()
	w.manifests, err = w.repo.sweep(ctx, w.id, w.manifests, func(h Head, key string) bool {
		if h.Epoch != w.epoch || settled == 0 {
			return true
		}
		// A commit of this writer has fenced any other writer of its epoch.
		serial, mine := strings.CutPrefix(key, w.prefix)
		n, _ := strconv.ParseUint(serial, 10, 64)
		return mine && n > settled
	})
	return err
}

// sweep deletes the objects that the head does not reach, except those of its running
// epoch that inFlight claims. It takes and returns the keys that each manifest reaches.
func (r *Repo) sweep(ctx context.Context, id string, known map[Ref][]string, inFlight func(Head, string) bool) (map[Ref][]string, error) {
	// The listing comes first, so that the head is at least as new as anything listed.
	var keys []string
	for o, err := range r.store.List(ctx, dataPrefix(id)) {
		if err != nil {
			return known, err
		}
		keys = append(keys, o.Key)
	}
	h, err := r.Head(ctx, id)
	if err != nil {
		return known, err
	}
	reached, err := r.reached(ctx, h, known)
	if err != nil {
		return known, err
	}
	needed, shares := map[string]bool{}, false
	for _, list := range reached {
		for _, key := range list {
			needed[key] = true
			shares = shares || !strings.HasPrefix(key, dataPrefix(id))
		}
	}

	running := fmt.Sprint(dataPrefix(id), h.Epoch, "-")
	var deletes errgroup.Group
	deletes.SetLimit(8)
	for _, key := range keys {
		switch {
		case needed[key]:
		case strings.HasPrefix(key, seedPrefix(id)) && h.Generation == 0 && h.State != Removed:
		case strings.HasPrefix(key, running) && h.owned() && inFlight(h, key):
		default:
			deletes.Go(func() error {
				return blob.Retry(ctx, 0, func(ctx context.Context) error { return r.store.Delete(ctx, key) })
			})
		}
	}
	err = deletes.Wait()
	if h.Parent != "" && !shares {
		err = errors.Join(err, r.leaveParent(ctx, h))
	}
	return reached, errors.Join(err, r.dropAbandonedPins(ctx, h))
}

// reached returns the keys that each manifest of h reaches, reading those that known lacks.
func (r *Repo) reached(ctx context.Context, h Head, known map[Ref][]string) (map[Ref][]string, error) {
	reached := map[Ref][]string{}
	for _, ref := range h.manifests() {
		if reached[ref] = known[ref]; reached[ref] != nil {
			continue
		}
		m, err := r.manifest(ctx, ref)
		if err != nil {
			return nil, err
		}
		reached[ref] = append(slices.Collect(maps.Keys(m.Packs)), ref.Key)
	}
	return reached, nil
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
	if err := r.unpin(ctx, h.Parent, h.ID); err != nil {
		return err
	}
	if err := r.Sweep(ctx, h.Parent); err != nil {
		return err
	}
	_, err := r.update(ctx, h.ID, func(h *Head, _ bool) error {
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
	for _, pin := range h.Pins {
		if time.Since(pin.At) < abandonedFork {
			continue
		}
		child, err := r.create(ctx, Head{ID: pin.Child, State: Removed})
		if err != nil && !errors.Is(err, ErrExists) {
			return err
		}
		if child.State == Removed && child.Parent == "" {
			if err := r.unpin(ctx, h.ID, pin.Child); err != nil {
				return err
			}
		}
	}
	return nil
}
