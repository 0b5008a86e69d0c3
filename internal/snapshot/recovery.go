package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// This file has the steps of a recovery that concern all actors, wherever their heads lie.

// RecoveryKey holds the name of the last recovery that has marked every head.
const RecoveryKey = "recovery"

// Mark records a recovery in an actor's head. From then on no deletion that was decided earlier is begun,
// and no generation is committed until its writer has found all that it builds on.
func (r *Repo) Mark(ctx context.Context, id, recovery string) (Head, error) {
	return r.update(ctx, id, func(h *Head, _ bool) error {
		if h.Recovery == recovery || h.State == Removed && len(h.Pins) == 0 {
			return errDone
		}
		h.Recovery, h.Unrun = recovery, false // An Accept may be among what was lost.
		return nil
	})
}

// Announce tells those who ask [Repo.LastRecovery] that every head is marked.
func (r *Repo) Announce(ctx context.Context, recovery string) error {
	return r.overwrite(ctx, RecoveryKey, []byte(recovery))
}

// overwrite sets a key that nobody else writes. It does so on a condition, since a full store takes no other writes.
func (r *Repo) overwrite(ctx context.Context, key string, data []byte) error {
	for {
		err := blob.Retry(ctx, len(data), func(ctx context.Context) error {
			_, etag, err := r.store.Get(ctx, key)
			if err == nil || errors.Is(err, blob.ErrNotFound) {
				_, err = r.store.Put(ctx, key, data, blob.Condition{ETag: etag, Absent: err != nil})
			}
			return err
		})
		if !errors.Is(err, blob.ErrPrecondition) { // An earlier attempt may have landed meanwhile.
			return err
		}
	}
}

// LastRecovery returns the name of the store's last recovery, or "" if it has had none. It makes one attempt.
func (r *Repo) LastRecovery(ctx context.Context) (string, error) {
	name, _, err := r.store.Get(ctx, RecoveryKey)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return "", err
	}
	r.recovery.Store(string(name))
	return string(name), nil
}

// DropBrokenHostFiles makes each host file that has lost a part count as not stored, so that the next worker to need it stores it again.
func (r *Repo) DropBrokenHostFiles(ctx context.Context) error {
	keys, err := r.keysUnder(ctx, hostFilesPrefix)
	if err != nil {
		return err
	}
	for _, key := range keys {
		prefix, isCount := strings.CutSuffix(key, countName)
		if !isCount {
			continue
		}
		count, err := r.partCount(ctx, prefix)
		if err != nil && !Lost(err) {
			return err
		}
		whole := err == nil
		for i := uint64(0); i < count && whole; i++ {
			_, whole = slices.BinarySearch(keys, fmt.Sprint(prefix, i))
		}
		if !whole {
			if err := blob.Retry(ctx, 0, func(ctx context.Context) error { return r.store.Delete(ctx, key) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// DropBrokenImages takes each image that has lost a pack out of its tenant's list, and returns their IDs.
// A worker that has one in its cache would otherwise start new actors on it, which no other could restore.
func (r *Repo) DropBrokenImages(ctx context.Context) (ids []string, _ error) {
	entries, err := r.entries(ctx, imagePrefix)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		err := r.checkBuild(ctx, r.newPackChecker(false), e.Build)
		if isDamage(err) {
			ids, err = append(ids, e.ID), r.swapEntry(ctx, ImageEntry{Removed: true, key: e.key, etag: e.etag})
		}
		if err != nil {
			return ids, fmt.Errorf("image %s: %w", e.ID, err)
		}
	}
	return ids, nil
}

// Repin pins again the objects of its ancestors that a fork reads and that no pin keeps.
// The manifest that a lost pin named may be gone, so the new one names one that only lists them.
func (r *Repo) Repin(ctx context.Context, id, recovery string) error {
	h, err := r.Head(ctx, id)
	if err != nil || h.Parent == "" {
		return err
	}
	var keys []string
	for _, k := range h.Kept {
		m, err := r.manifest(ctx, k.Manifest)
		if err != nil && !isDamage(err) {
			return err
		}
		keys = append(keys, m.reads(k.Manifest)...)
	}
	loose, err := r.newPinChecker().unpinned(ctx, h, keys)
	if err != nil {
		return err
	}
	byOwner := map[string]map[string]packInfo{}
	for _, key := range loose {
		owner := ownerOf(key)
		if byOwner[owner] == nil {
			byOwner[owner] = map[string]packInfo{}
		}
		byOwner[owner][key] = packInfo{}
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		if err := r.pin(ctx, owner, id, byOwner[owner], recovery); err != nil {
			return fmt.Errorf("pin in %s: %w", owner, err)
		}
	}
	return nil
}

// settleFork is for a fork whose head has just been written. A recovery since its pin, which left the parent's head as pinned,
// has not seen it. So it marks the fork, or calls it off if the pin is lost.
func (r *Repo) settleFork(ctx context.Context, child, pinned Head) (Head, error) {
	parent, err := r.read(ctx, pinned.ID)
	if err != nil || parent.etag != "" && parent.Recovery == child.Recovery {
		return child, err
	}
	switch held, err := r.holdsPin(ctx, parent.Head, child); {
	case err != nil:
		return child, err
	case held:
		return r.Mark(ctx, child.ID, cmp.Or(parent.Recovery, child.Recovery))
	case child.Epoch > 0 || child.Recovery != pinned.Recovery:
		return child, nil
	}
	return Head{}, cmp.Or(r.Remove(ctx, child.ID), fmt.Errorf("a recovery of the store has undone this fork: %w", ErrNotFound))
}

// ownerOf returns the actor among whose objects a pack lies.
func ownerOf(key string) string { return path.Base(path.Dir(key)) }

// pin keeps packs for a fork. An owner whose head is lost gets a tombstone to hold the pin.
func (r *Repo) pin(ctx context.Context, owner, child string, packs map[string]packInfo, recovery string) error {
	stored, err := encodeRecord(manifest{Version: version.Record.Stamp(version.Oldest), Packs: packs})
	if err != nil {
		return err
	}
	ref := Ref{Key: dataPrefix(owner) + "pin-" + NewID(), Length: uint64(len(stored)), Sum: xxh3.Hash(stored)}
	if err := r.overwrite(ctx, ref.Key, stored); err != nil {
		return err
	}
	cur, err := r.read(ctx, owner)
	if err != nil {
		return err
	}
	_, err = r.swap(ctx, cur, nil, func(h *Head, _ bool) error {
		if slices.ContainsFunc(h.Pins, func(p Pin) bool { return p.Manifest == ref }) {
			return errDone
		}
		if h.State == "" {
			h.State = Removed
		}
		h.Pins, h.Recovery = append(h.Pins, Pin{Child: child, Manifest: ref, At: time.Now()}), recovery
		return nil
	})
	return err
}
