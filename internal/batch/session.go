package batch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/stet-run/stet/internal/blob"
)

// A session is this process's side of a record.
type session struct {
	name    string
	entries map[string]entry
	// Only flush uses these two.
	batch uint64
	etag  string
}

func newSession() *session { return &session{name: rand.Text(), entries: map[string]entry{}} }

// A commit is a head that waits for its batch, under its actor's turn.
type commit struct {
	id    string
	actor *actor
	head  []byte
	done  chan struct{}
	// landed is false if the session was sealed first.
	landed bool
}

// enqueue returns nil unless the swap can go into the record.
func (s *Store) enqueue(ctx context.Context, id string, a *actor, head []byte, cond blob.Condition) *commit {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !isOwner(ctx) || a.holder != s.session || cond.ETag != tagOf(s.session.entries[id].Head) {
		return nil
	}
	c := &commit{id: id, actor: a, head: head, done: make(chan struct{})}
	if s.queue = append(s.queue, c); !s.running {
		s.running = true
		go s.run()
	}
	return c
}

func (s *Store) run() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) > 0 {
		wait := s.window - time.Since(s.flushed)
		s.mu.Unlock()
		time.Sleep(wait)
		s.mu.Lock()
		queue := s.queue
		s.queue = nil
		s.flushLocked(queue)
		s.flushed = time.Now() // Batches back to back would starve a seal.
		for _, c := range queue {
			close(c.done)
		}
	}
	s.running = false
}

// flushLocked stores one bundle and swaps the record, with s.mu released meanwhile.
func (s *Store) flushLocked(queue []*commit) {
	mine := s.session
	next := record{Batch: mine.batch + 1, Entries: maps.Clone(mine.entries)}
	key := fmt.Sprint(bundlePrefix, mine.name, "/", next.Batch)
	var bundle []byte
	var commits []*commit
	for _, c := range queue {
		if c.actor.holder != mine {
			continue
		}
		e := entry{Grant: next.Entries[c.id].Grant, Head: c.head, Places: map[string]place{}}
		for pack, at := range next.Entries[c.id].Places {
			if !c.actor.dropped[pack] {
				e.Places[pack] = at
			}
		}
		for pack, data := range c.actor.packs {
			e.Places[pack] = place{key, int64(len(bundle)), int64(len(data))}
			bundle = append(bundle, data...)
		}
		next.Entries[c.id], commits = e, append(commits, c)
	}
	if len(commits) == 0 {
		return
	}
	s.mu.Unlock()
	landed, sealed := s.write(mine, key, bundle, next)
	s.mu.Lock()
	if sealed {
		s.session = newSession()
	}
	for _, c := range commits {
		if c.landed = landed; landed {
			e, a := next.Entries[c.id], c.actor
			mine.entries[c.id], a.places = e, e.Places
			maps.DeleteFunc(a.packs, func(pack string, _ []byte) bool { return e.Places[pack].Bundle == key })
			maps.DeleteFunc(a.dropped, func(pack string, _ bool) bool { return e.Places[pack].Bundle == "" })
		}
	}
}

// write repeats a batch until its outcome is known.
func (s *Store) write(mine *session, key string, bundle []byte, next record) (landed, sealed bool) {
	if len(bundle) > 0 {
		_ = insist(len(bundle), func(ctx context.Context) error {
			_, err := s.Store.Put(ctx, key, bundle, blob.Condition{})
			return err
		})
	}
	data, cond := encode(next), blob.Condition{ETag: mine.etag, Absent: mine.etag == ""}
	now := next
	refused := insist(len(data), func(ctx context.Context) (err error) {
		mine.etag, err = s.Store.Put(ctx, recordPrefix+mine.name, data, cond)
		return err
	})
	if refused != nil { // By a seal, or by an earlier attempt of this batch.
		_ = insist(len(data), func(ctx context.Context) (err error) {
			now, mine.etag, err = s.readRecord(ctx, mine.name)
			return err
		})
	}
	mine.batch = now.Batch
	return now.Batch == next.Batch, now.Sealed
}

// insist repeats a call until it succeeds or its condition fails.
func insist(size int, call func(context.Context) error) error {
	for {
		if err := blob.Retry(context.Background(), size, call); err == nil || errors.Is(err, blob.ErrPrecondition) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
