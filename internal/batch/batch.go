// Package batch turns the commits of all a node's actors into one pack and one swap at a time.
// It is a [blob.Store] over another, so the snapshot format above it does not change.
//
// A head that is being batched is replaced by an envelope, which grants it to one session of a
// node. The head's later values are in that session's record, which the node swaps once for all
// its actors. Anyone else who changes the head first seals the record, which ends the session.
// Small packs lie side by side in bundles, and each head carries the places of its own.
//
// Heads without an envelope, and packs outside a bundle, read as they always did. A build
// without this package takes an envelope for a corrupt head, so it never passes an unsealed record.
package batch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/blob"
)

const (
	headPrefix   = "heads/"
	dataPrefix   = "data/"
	recordPrefix = "sessions/"
	bundlePrefix = "bundles/"
	// maxBundled is the size from which a pack is worth a request of its own.
	maxBundled = 7 << 20
)

type ownerKey struct{}

// Owner marks the writes of the node that runs an actor. A pack put under it is durable only once the
// next write of its actor's head has succeeded, and that write waits for its batch.
func Owner(ctx context.Context) context.Context { return context.WithValue(ctx, ownerKey{}, true) }

func isOwner(ctx context.Context) bool { return ctx.Value(ownerKey{}) != nil }

// A Store batches the writes that are marked by [Owner]. Goroutines may share it.
type Store struct {
	blob.Store
	window time.Duration

	mu      sync.Mutex // guards the fields below, and those of actors and sessions
	actors  map[string]*actor
	session *session
	queue   []*commit
	running bool // a goroutine is emptying the queue
	flushed time.Time
}

type actor struct {
	turn    chan struct{}     // held while its head is being written
	packs   map[string][]byte // not yet stored
	dropped map[string]bool   // bundled packs to leave out of the next commit
	places  map[string]place  // as last seen
	// holder is the session whose record may change the head, if this process knows that it is its own.
	holder *session
}

// New returns a store that rests for window after each batch.
func New(s blob.Store, window time.Duration) *Store {
	return &Store{Store: s, window: window, actors: map[string]*actor{}, session: newSession()}
}

func (s *Store) actor(id string) *actor {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.actors[id] == nil {
		s.actors[id] = &actor{turn: make(chan struct{}, 1), packs: map[string][]byte{}, dropped: map[string]bool{}}
	}
	return s.actors[id]
}

func (a *actor) lock(ctx context.Context) error {
	select {
	case a.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (a *actor) unlock() { <-a.turn }

// packOwner returns the actor that a key or prefix under data/ belongs to.
func packOwner(key string) (id string, ok bool) {
	if rest, isData := strings.CutPrefix(key, dataPrefix); isData {
		id, _, ok = strings.Cut(rest, "/")
	}
	return id, ok
}

// Put implements [blob.Store].
func (s *Store) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	if id, ok := strings.CutPrefix(key, headPrefix); ok {
		return tagOf(data), s.putHead(ctx, id, slices.Clone(data), cond)
	}
	id, ok := packOwner(key)
	if !ok || !isOwner(ctx) || len(data) >= maxBundled {
		return s.Store.Put(ctx, key, data, cond)
	}
	a, data := s.actor(id), slices.Clone(data)
	s.mu.Lock()
	defer s.mu.Unlock()
	a.packs[key] = data
	return "", nil
}

func (s *Store) putHead(ctx context.Context, id string, head []byte, cond blob.Condition) error {
	a := s.actor(id)
	if err := a.lock(ctx); err != nil {
		return err
	}
	if c := s.enqueue(ctx, id, a, head, cond); c != nil {
		select {
		case <-ctx.Done():
			go func() { <-c.done; a.unlock() }()
			return context.Cause(ctx)
		case <-c.done:
		}
		if c.landed {
			a.unlock()
			return nil
		}
	}
	defer a.unlock()
	return s.rewrite(ctx, id, a, func(e *entry) error {
		if cond.Absent && e.Head != nil || cond.ETag != "" && (e.Head == nil || cond.ETag != tagOf(e.Head)) {
			return blob.ErrPrecondition
		}
		e.Head = head
		return nil
	})
}

// rewrite changes a head by a swap on its own object. The caller holds the actor's turn.
func (s *Store) rewrite(ctx context.Context, id string, a *actor, change func(*entry) error) error {
	for {
		v, err := s.resolve(ctx, id)
		if err != nil {
			return err
		}
		next := envelope{Entry: entry{Head: v.Head, Places: maps.Clone(v.Places)}}
		if err := change(&next.Entry); err != nil {
			return err
		}
		s.mu.Lock()
		a.holder = nil // Whether or not the swap is answered, the record changes this head no more.
		mine, packs := s.session, maps.Clone(a.packs)
		maps.DeleteFunc(next.Entry.Places, func(key string, _ place) bool { return a.dropped[key] })
		s.mu.Unlock()
		if v.open != "" && v.open != mine.name {
			if err := s.seal(ctx, v.open); err != nil {
				return err
			}
			continue
		}
		for key, data := range packs {
			if _, err := s.Store.Put(ctx, key, data, blob.Condition{}); err != nil {
				return err
			}
			s.mu.Lock()
			delete(a.packs, key)
			s.mu.Unlock()
		}
		if isOwner(ctx) {
			next.Session, next.Entry.Grant = mine.name, rand.Text()
		}
		_, err = s.Store.Put(ctx, headPrefix+id, next.encode(), blob.Condition{ETag: v.etag, Absent: v.etag == ""})
		if errors.Is(err, blob.ErrPrecondition) {
			continue
		} else if err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(mine.entries, id)
		if next.Session != "" {
			a.holder, mine.entries[id] = mine, next.Entry
		}
		a.places = next.Entry.Places
		return nil
	}
}

// Get implements [blob.Store]. Packs are read only by ReadAt.
func (s *Store) Get(ctx context.Context, key string) ([]byte, string, error) {
	id, ok := strings.CutPrefix(key, headPrefix)
	if !ok {
		return s.Store.Get(ctx, key)
	}
	v, err := s.resolve(ctx, id)
	if err == nil && v.Head == nil {
		err = fmt.Errorf("get %s: %w", key, blob.ErrNotFound)
	}
	return v.Head, tagOf(v.Head), err
}

// ReadAt implements [blob.Store].
func (s *Store) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	id, ok := packOwner(key)
	if !ok {
		return s.Store.ReadAt(ctx, key, p, off)
	}
	a := s.actor(id)
	s.mu.Lock()
	at, bundled := a.places[key]
	s.mu.Unlock()
	if !bundled {
		missing := s.Store.ReadAt(ctx, key, p, off)
		if !errors.Is(missing, blob.ErrNotFound) {
			return missing
		}
		v, err := s.resolve(ctx, id)
		if at, bundled = v.Places[key]; !bundled {
			return cmp.Or(err, missing)
		}
	}
	if off+int64(len(p)) > at.Size {
		return fmt.Errorf("read %s: past its end", key)
	}
	return s.Store.ReadAt(ctx, at.Bundle, p, at.Offset+off)
}

// List implements [blob.Store]. Bundled packs show only under their own actor's prefix.
func (s *Store) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	id, ok := packOwner(prefix)
	if !ok {
		return s.Store.List(ctx, prefix)
	}
	return func(yield func(blob.Object, error) bool) {
		var all []blob.Object
		v, failure := s.resolve(ctx, id)
		for key, at := range v.Places {
			if strings.HasPrefix(key, prefix) {
				all = append(all, blob.Object{Key: key, Size: at.Size})
			}
		}
		for o, err := range s.Store.List(ctx, prefix) {
			all, failure = append(all, o), cmp.Or(failure, err)
		}
		if failure != nil {
			yield(blob.Object{}, failure)
			return
		}
		slices.SortFunc(all, func(a, b blob.Object) int { return strings.Compare(a.Key, b.Key) })
		for _, o := range all {
			if !yield(o, nil) {
				return
			}
		}
	}
}

// Delete implements [blob.Store]. A bundled pack of a running actor goes with its next
// commit, and its bytes once [Store.Collect] finds that all of its bundle has gone.
func (s *Store) Delete(ctx context.Context, key string) error {
	id, ok := packOwner(key)
	if !ok {
		return s.Store.Delete(ctx, key)
	}
	a := s.actor(id)
	s.mu.Lock()
	_, bundled := a.places[key]
	if bundled {
		a.dropped[key] = true
	}
	later := a.holder == s.session
	s.mu.Unlock()
	if !bundled {
		return s.Store.Delete(ctx, key)
	} else if later {
		return nil
	}
	if err := a.lock(ctx); err != nil {
		return err
	}
	defer a.unlock()
	err := s.rewrite(ctx, id, a, func(e *entry) error {
		if _, there := e.Places[key]; !there {
			return blob.ErrNotFound
		}
		return nil
	})
	if errors.Is(err, blob.ErrNotFound) {
		return nil
	}
	return err
}
