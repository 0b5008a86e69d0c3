package index

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// An index from a backup of etcd lists leases that have been closed, and wishes that have been granted or revoked.
// So the index counts its writes, and the store and the running controllers remember how far that has come.
// A leader acts only once one of them has vouched for its index, and empties one that is behind.

const (
	serialObject = format.SerialKey
	// serialRest spaces the writes of serialObject.
	serialRest = 200 * time.Millisecond
	// serialTimeout bounds a read of it. A write has twice that.
	serialTimeout = 2 * time.Second
	// serialLeap takes a new index past whatever a controller may remember of the last.
	serialLeap = 1 << 20
)

// A Serial is what a term knows of the count of writes. Goroutines may share it.
type Serial struct {
	trusted, outdated chan struct{}
	// blank says that the term began with no index.
	blank bool
	// written wakes the goroutine that tells the store, and awaited cuts its rest short.
	written, awaited chan struct{}

	mu sync.Mutex
	// last is in etcd, and the next write comes after floor.
	last, floor uint64
	// stored is in the store, and told is closed when that rises.
	stored uint64
	told   chan struct{}
}

// NewSerial returns that of a term which has begun with x.
func NewSerial(x *Contents) *Serial {
	s := &Serial{
		trusted: make(chan struct{}), outdated: make(chan struct{}), written: make(chan struct{}, 1),
		awaited: make(chan struct{}, 1), told: make(chan struct{}),
		blank: x.blank(), last: x.serial,
	}
	if s.blank {
		close(s.trusted)
	}
	return s
}

// Trusted is closed once the index is known to be the newest.
func (s *Serial) Trusted() <-chan struct{} { return s.trusted }

// Outdated is closed once it is known not to be.
func (s *Serial) Outdated() <-chan struct{} { return s.outdated }

// Witness takes a count that an index has been known to reach.
func (s *Serial) Witness(reached uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case chans.IsClosed(s.outdated):
	case reached > max(s.last, s.floor) && s.blank:
		s.floor = reached + serialLeap
	case reached > max(s.last, s.floor):
		close(s.outdated)
	case !chans.IsClosed(s.trusted):
		close(s.trusted)
	}
}

// Vouch returns the count for others to remember, or 0 while the index is in doubt.
func (s *Serial) Vouch() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !chans.IsClosed(s.trusted) {
		return 0
	}
	return s.last
}

// Count has commit make a batch of writes, and with them the next count. An index in doubt does not count, or it might catch up.
func (s *Serial) Count(entries []Write, commit func([]Write) error) error {
	s.mu.Lock()
	next, behind := max(s.last, s.floor)+1, s.last < s.floor
	s.mu.Unlock()
	if !chans.IsClosed(s.trusted) || len(entries) == 0 && !behind {
		return commit(entries)
	}
	if err := commit(append(entries, Write{key: serialKey, value: next})); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = next
	chans.Signal(s.written)
	return nil
}

// Mirror compares the count with the store's, and keeps that up to date.
func (s *Serial) Mirror(ctx context.Context, store blob.Store) {
	for {
		_ = retry.Do(ctx, 50*time.Millisecond, 500*time.Millisecond, func() error { return s.swap(ctx, store) }) // It ends only with ctx.
		select {
		case <-time.After(serialRest):
		case <-s.awaited:
		}
		if chans.Await(ctx, s.written) != nil {
			return
		}
	}
}

func (s *Serial) swap(ctx context.Context, store blob.Store) error {
	read, cancel := context.WithTimeout(ctx, serialTimeout)
	defer cancel()
	data, etag, err := store.Get(read, serialObject)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	stored, _ := strconv.ParseUint(string(data), 10, 64) // There is none at first.
	s.Witness(stored)
	last := s.Vouch()
	if last > stored {
		write, cancel := context.WithTimeout(ctx, 2*serialTimeout)
		defer cancel()
		if _, err := store.Put(write, serialObject, strconv.AppendUint(nil, last, 10), blob.Condition{Absent: etag == "", ETag: etag}); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.told)
	s.stored, s.told = last, make(chan struct{})
	return nil
}

// AwaitStore returns once the store would show up any backup that lacks the writes which have been made so far.
func (s *Serial) AwaitStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, request.StoreTimeout)
	defer cancel()
	for wanted := s.Vouch(); ; {
		s.mu.Lock()
		stored, told := s.stored, s.told
		s.mu.Unlock()
		if stored >= wanted {
			return nil
		}
		chans.Signal(s.awaited)
		if err := chans.Await(ctx, told); err != nil {
			return err
		}
	}
}
