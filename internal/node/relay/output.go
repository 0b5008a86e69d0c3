package relay

import (
	"errors"
	"slices"
)

// A cut saves the bytes that have yet to leave, of each durable connection and of some that have ended.
// Those of a stalled one are the same in cut after cut,
// so it keeps them for the next. Where many are new, it copies them in several short pauses.

const (
	// pauseOutput is how much one attempt copies before it leaves the connections that have leastKept to the next.
	pauseOutput, leastKept = 8 << 20, 64 << 10
	// usualOutput is about what a stalled connection has.
	usualOutput = 2 << 20
)

// An outputCopy has the bytes of a stream from an offset on. They never change, so cuts share them. The zero value is empty.
type outputCopy struct {
	from uint64
	data []byte
	// free gives back its place. Without one nothing is kept.
	free func()
	// closed says that its socket is.
	closed bool
}

func (o *outputCopy) drop() {
	if o.free != nil {
		o.free()
	}
	o.data, o.free = nil, nil
}

func (s *socket) closeCopy() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copied.drop()
	s.copied.closed = true
}

var (
	errNoRoom = errors.New("the cut has no room for its bytes")
	errUrgent = errors.New("this kernel does not show what follows an urgent byte")
)

// output returns the bytes before written that the peer has yet to acknowledge.
// Unsent gives the last of those that the stopped actor's own socket has. ErrLater asks for another attempt.
func (k *cut) output(s *socket, written uint64, unsent func(int) []byte) (all []byte, _ error) {
	s.mu.Lock() // So no packet is caused, which would disturb a send queue that is being read.
	defer s.mu.Unlock()
	o, size := &s.copied, written-s.kept
	if size > k.room || size < leastKept {
		o.drop()
	} else if o.free == nil && !o.closed {
		o.free = k.set.node.copies.TryFor(k.set.owner)
	}
	if size > k.room {
		return nil, errNoRoom
	}
	k.room -= size
	all = o.data[min(s.kept-o.from, uint64(len(o.data))):]
	all = all[:min(uint64(len(all)), size)]
	missing := int(size) - len(all)
	if o.free != nil && missing >= leastKept && k.copied >= pauseOutput {
		return nil, ErrLater
	}
	k.copied += missing
	// Bytes only move from the tail to the head, so a tail that is read first meets the head.
	var tail []byte
	if arrived := s.receivedLocked(); arrived < written && unsent != nil {
		tail = unsent(min(int(written-arrived), missing))
	}
	all = slices.Grow(all, missing)[:size]
	copy(all[len(all)-len(tail):], tail)
	if head := all[len(all)-missing : len(all)-len(tail)]; len(head) > 0 && !s.peekAllLocked(head, written-uint64(missing)) {
		return nil, errUrgent
	}
	if o.free != nil {
		o.from, o.data = s.kept, all
	}
	return all, nil
}

// peekAllLocked reports whether it has filled p. A peek stops at an urgent byte, and only one that begins there goes on.
func (s *socket) peekAllLocked(p []byte, offset uint64) bool {
	n := s.peekLocked(p, offset)
	if n < len(p) {
		s.seeks = true
		for more := 1; more > 0 && n < len(p); n += more {
			more = s.peekLocked(p[n:], offset+uint64(n))
		}
		s.seeks, _ = false, s.seek(-1) // It fails only where the others have.
	}
	return n == len(p)
}
