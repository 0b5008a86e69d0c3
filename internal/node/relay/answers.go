package relay

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/sockets"
)

// This file follows how much of an outbound stream has reached its far end, and not only its forwarder.

// answerDelay is how far the holder's record may lag. A worker that crashes meanwhile takes too many bytes for owed, and never too few.
const answerDelay = 500 * time.Millisecond

// holds reports whether its peer has yet to acknowledge more than a goodbye.
func (s *socket) holds() bool {
	delivered := s.delivered.Load()
	if s.passed.Load() == delivered {
		return false
	}
	var unacked int
	if s.control(func(fd int) (err error) { unacked, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ); return err }) != nil || unacked > sockets.Goodbye {
		return true
	}
	if s.behind != nil && s.behind.Backlog(delivered) > sockets.Goodbye {
		return true
	}
	s.passed.Store(delivered)
	return false
}

func (s *Set) noteAnswer(c *conn, offset uint64) {
	if c.answered.Swap(int64(offset)) != int64(offset) && !c.answering.Swap(true) {
		time.AfterFunc(answerDelay, func() { s.holdAnswer(c) })
	}
}

// holdAnswer brings the holder's record up to date.
func (s *Set) holdAnswer(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.answering.Swap(false) {
		c.holder.update(c.key, c.recordLocked().encode())
	}
}

// recordLocked returns its record with the present Answered and Multiplexed. Set.mu must be held.
func (c *conn) recordLocked() record {
	r := c.record
	if r.Role == outbound {
		r.Answered, r.Multiplexed = new(c.answered.Load()), c.multiplexed.Load()
	}
	return r
}
