package blobdir

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"
)

// A Policy says which segments are worth emptying.
type Policy struct {
	// After is how long a segment is left for its blobs to die by themselves.
	After time.Duration
	// Live is the share of its bytes in use below which it is then emptied.
	Live float64
}

// Thrifty outwaits the use of most packs and their minute of history, and Eager is for a store that is short of room.
// Thorough is for a full node whose groups split, and wait for the room of each blob that they have handed over.
var (
	Thorough = Policy{After: Eager.After, Live: 1}
	Thrifty  = Policy{After: 2 * time.Minute, Live: 0.5}
	Eager    = Policy{After: 4 * time.Second, Live: 0.8}
)

// copyBatch is about how many bytes are copied out with one sync.
const copyBatch = 4 << 20

func (p Policy) picks(s *segment) bool {
	if s.punched > 0 || s.size-s.live == int64(len(s.entries))*HeaderSize+footerSize { // Its holes' ends or its trailer are not worth a copy.
		p.Live = min(p.Live, Eager.Live)
	}
	return time.Since(s.since) >= p.After && float64(s.live) < p.Live*float64(s.size-s.punched)
}

// Compact deletes the segments that hold no blob any more, and those that the policy picks
// once their blobs are copied out. Calls must not overlap.
func (s *Dir) Compact(ctx context.Context, policy Policy) (err error) {
	for _, l := range s.logs() {
		err = errors.Join(err, l.compact(ctx, policy))
	}
	return err
}

func (l *segmentLog) compact(ctx context.Context, policy Policy) error {
	l.punch()
	for _, a := range []*appender{&l.young, &l.old} {
		a.mu.Lock()
		l.mu.Lock()
		picked := a.tail != nil && policy.picks(a.tail.segment)
		l.mu.Unlock()
		if picked {
			l.seal(a)
		}
		a.mu.Unlock()
	}
	var failure error
	for _, victim := range l.victims(policy) {
		if ctx.Err() != nil {
			break
		}
		if err := l.empty(victim); err != nil {
			failure = err
		}
	}
	return failure
}

// victims returns the emptiest first.
func (l *segmentLog) victims(policy Policy) (victims []*segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for s := range l.segments {
		if s.sealed && (s.live == 0 || policy.picks(s)) {
			victims = append(victims, s)
		}
	}
	slices.SortFunc(victims, func(a, b *segment) int { return cmp.Compare(a.live, b.live) })
	return victims
}

// empty copies out a segment's blobs as they are, with any damage for a scrub to find, and then deletes it.
func (l *segmentLog) empty(s *segment) error {
	f, err := l.fs.Open(l.path(s))
	if errors.Is(err, fs.ErrNotExist) {
		l.forget(s)
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	l.mu.Lock()
	entries := s.entries
	l.mu.Unlock()
	var batch []Record
	var size int64
	for i, e := range entries {
		if at, indexed := l.find(int(e.group), e.Blob); at == s && indexed == e && !e.flawed { // A flawed one stays until it is repaired or deleted.
			r := Record{Group: int(e.group), Extent: e.Extent, Bytes: make([]byte, s.room(e)), from: place{s, i}}
			_, _ = f.ReadAt(r.Bytes, int64(e.offset)) // Blocks that cannot be read fail their checksums.
			batch, size = append(batch, r), size+e.length()
		}
		if size >= copyBatch || size > 0 && i == len(entries)-1 {
			if err := l.append(&l.old, batch); err != nil {
				return asFull(err)
			}
			batch, size = nil, 0
		}
	}
	l.mu.Lock()
	unused := s.live == 0 // Otherwise an append has yet to index its records.
	l.mu.Unlock()
	if !unused {
		return nil
	}
	if err := l.fs.Remove(l.path(s)); err != nil {
		return err
	}
	l.forget(s)
	return nil
}

// forget drops a segment whose file is gone, with whatever it held.
func (l *segmentLog) forget(s *segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.segments[s] {
		return
	}
	delete(l.segments, s)
	l.size -= s.size - s.punched
	for _, e := range s.entries {
		if s.live > 0 && int(e.group) < len(l.index) && l.index[e.group][e.Blob].segment == s {
			l.removeLocked(int(e.group), e.Blob)
			l.vanished++
		}
	}
}

// forgetLost drops the segments that something else has deleted.
func (l *segmentLog) forgetLost() error {
	l.mu.Lock()
	known := slices.Collect(maps.Keys(l.segments))
	l.mu.Unlock()
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, s := range known {
		if _, found := slices.BinarySearch(names, s.name()); !found {
			l.forget(s)
		}
	}
	return nil
}
