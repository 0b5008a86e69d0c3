package controller

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// An index from a backup of etcd lists leases that have been closed, and wishes that have been granted or revoked.
// So the index counts its writes, and the store and the running controllers remember how far that has come.
// A leader acts only once one of them has vouched for its index, and empties one that is behind.

const (
	serialObject = "control/serial"
	// serialRest spaces the writes of serialObject.
	serialRest = 200 * time.Millisecond
	// serialLeap takes a new index past whatever a controller may remember of the last.
	serialLeap = 1 << 20
)

var errOldIndex = errors.New("etcd holds an old copy of the index, which is now rebuilt from the store")

// An indexSerial is what a term knows of the count of writes. Goroutines may share it.
type indexSerial struct {
	// trusted is closed once the index is known to be the newest, and outdated once it is known not to be.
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

func newIndexSerial(x *index) *indexSerial {
	s := &indexSerial{
		trusted: make(chan struct{}), outdated: make(chan struct{}), written: make(chan struct{}, 1),
		awaited: make(chan struct{}, 1), told: make(chan struct{}),
		blank: !x.complete && len(x.Actors)+len(x.Leases) == 0, last: x.serial,
	}
	if s.blank {
		close(s.trusted)
	}
	return s
}

// witness takes a count that an index has been known to reach.
func (s *indexSerial) witness(reached uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case isClosed(s.outdated):
	case reached > max(s.last, s.floor) && s.blank:
		s.floor = reached + serialLeap
	case reached > max(s.last, s.floor):
		close(s.outdated)
	case !isClosed(s.trusted):
		close(s.trusted)
	}
}

// vouch returns the count for others to remember, or 0 while the index is in doubt.
func (s *indexSerial) vouch() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !isClosed(s.trusted) {
		return 0
	}
	return s.last
}

// count has commit make a batch of writes, and with them the next count. An index in doubt does not count, or it might catch up.
func (s *indexSerial) count(entries []entry, commit func([]entry) error) error {
	s.mu.Lock()
	next, behind := max(s.last, s.floor)+1, s.last < s.floor
	s.mu.Unlock()
	if !isClosed(s.trusted) || len(entries) == 0 && !behind {
		return commit(entries)
	}
	if err := commit(append(entries, entry{key: serialKey, value: next})); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = next
	signal(s.written)
	return nil
}

// mirror compares the count with the store's, and keeps that up to date.
func (s *indexSerial) mirror(ctx context.Context, store blob.Store) {
	for {
		_ = retry.Do(ctx, 50*time.Millisecond, 500*time.Millisecond, func() error { return s.swap(ctx, store) }) // It ends only with ctx.
		select {
		case <-time.After(serialRest):
		case <-s.awaited:
		}
		if await(ctx, s.written) != nil {
			return
		}
	}
}

func (s *indexSerial) swap(ctx context.Context, store blob.Store) error {
	read, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	data, etag, err := store.Get(read, serialObject)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	stored, _ := strconv.ParseUint(string(data), 10, 64) // There is none at first.
	s.witness(stored)
	last := s.vouch()
	if last > stored {
		write, cancel := context.WithTimeout(ctx, 2*reachTimeout)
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

// awaitStore returns once the store would show up any backup that lacks the writes which have been made so far.
func (s *indexSerial) awaitStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	for wanted := s.vouch(); ; {
		s.mu.Lock()
		stored, told := s.stored, s.told
		s.mu.Unlock()
		if stored >= wanted {
			return nil
		}
		signal(s.awaited)
		if err := await(ctx, told); err != nil {
			return err
		}
	}
}

// syncWithStore is sync, after which no backup of etcd that lacks those decisions can pass for new.
func (t *term) syncWithStore(ctx context.Context) error {
	if err := t.sync(ctx); err != nil {
		return err
	}
	return t.serial.awaitStore(ctx)
}

// emptyIndex returns why the term ends.
func (t *term) emptyIndex() error {
	ctx, cancel := context.WithTimeout(t.ctx, time.Minute)
	defer cancel()
	res, err := t.etcd.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(leaderKey), "=", t.revision)).
		Then(clientv3.OpDelete(indexPrefix, clientv3.WithPrefix()), clientv3.OpDelete(requestKeys, clientv3.WithPrefix())).Commit()
	if err != nil {
		return fmt.Errorf("empty the index: %w", err)
	} else if !res.Succeeded {
		return errors.New("another controller leads")
	}
	return errOldIndex
}
