package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"

	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A Service makes the steps of a recovery in one bucket, and remembers the last that it has heard of. Goroutines may share it.
type Service struct {
	store blob.Store
	packs *packstore.Store
	heads *heads.Table
	// last is the name that [Service.Last] has read.
	last atomic.Value
	// guards has the key of each group's guard, once that has been looked for.
	guards sync.Map
}

// New returns a service that has heard of no recovery.
func New(packs *packstore.Store) *Service {
	return &Service{store: packs.Bucket(), packs: packs, heads: heads.New(packs)}
}

// Key holds the name of the last recovery that has marked every head.
const Key = "recovery"

// Announce tells those who ask [Service.Last] that every head is marked.
func (s *Service) Announce(ctx context.Context, recovery string) error {
	return s.packs.Overwrite(ctx, Key, []byte(recovery))
}

// Last returns the name of the store's last recovery, or "" if it has had none. It makes one attempt.
func (s *Service) Last(ctx context.Context) (string, error) {
	name, err := lastOf(ctx, s.store)
	if err == nil {
		s.last.Store(name)
	}
	return name, err
}

func lastOf(ctx context.Context, store blob.Store) (string, error) {
	name, _, err := store.Get(ctx, Key)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return "", err
	}
	return string(name), nil
}

// Repin pins again the objects of its ancestors that a fork reads and that no pin keeps.
// The manifest that a lost pin named may be gone, so the new one names one that only lists them.
func (s *Service) Repin(ctx context.Context, id, recovery string) error {
	h, err := s.heads.Get(ctx, id)
	if err != nil || h.Parent == "" {
		return err
	}
	var keys []string
	for _, k := range h.Kept {
		m, err := s.packs.Manifest(ctx, k.Manifest)
		if err != nil && !heads.IsDamage(err) {
			return err
		}
		keys = append(keys, m.Reads(k.Manifest)...)
	}
	loose, err := s.heads.NewPinChecker().Unpinned(ctx, h, keys)
	if err != nil {
		return err
	}
	byOwner := map[string]map[string]format.PackInfo{}
	for _, key := range loose {
		owner := format.OwnerOf(key)
		if byOwner[owner] == nil {
			byOwner[owner] = map[string]format.PackInfo{}
		}
		byOwner[owner][key] = format.PackInfo{}
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		if err := s.pin(ctx, owner, id, byOwner[owner], recovery); err != nil {
			return fmt.Errorf("pin in %s: %w", owner, err)
		}
	}
	return nil
}

// pin keeps packs for a fork. An owner whose head is lost gets a tombstone to hold the pin.
func (s *Service) pin(ctx context.Context, owner, child string, packs map[string]format.PackInfo, recovery string) error {
	stored, err := format.EncodeRecord(format.Manifest{Version: version.Manifest.Stamp(version.Oldest), Packs: packs})
	if err != nil {
		return err
	}
	ref := format.Ref{Key: format.DataPrefix(owner) + "pin-" + format.NewID(), Length: uint64(len(stored)), Sum: xxh3.Hash(stored)}
	if err := s.packs.Overwrite(ctx, ref.Key, stored); err != nil {
		return err
	}
	cur, err := s.heads.Read(ctx, owner)
	if err != nil {
		return err
	}
	_, err = s.heads.Swap(ctx, cur, nil, func(h *heads.Head, _ bool) error {
		if slices.ContainsFunc(h.Pins, func(p heads.Pin) bool { return p.Manifest == ref }) {
			return heads.ErrDone
		}
		if h.State == "" {
			h.State = heads.Removed
		}
		h.Pins, h.Recovery = append(h.Pins, heads.Pin{Child: child, Manifest: ref, At: time.Now()}), recovery
		return nil
	})
	return err
}
