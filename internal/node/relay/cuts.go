package relay

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// This file tells cuts where the connections stand, and their anchors what has been committed.

const (
	// A program that has closed a socket cannot be told of a reset. So of maxClosed other connections whose
	// sending it has ended a cut saves the output too, up to maxLastBytes in all.
	maxClosed, maxLastBytes = 64, 16 << 20
	// joinPatience and drawPatience bound a cut's wait for a handshake to be noticed, and for a closed socket's last bytes.
	joinPatience, drawPatience = 20 * time.Millisecond, 20 * time.Millisecond
	// durablePatience is how long cuts wait, or are tried again, before they leave a durable connection out.
	durablePatience = time.Second
)

// Empty implements sockets.Relay.
func (s *Set) Empty() bool { return s.Note() == nil && len(s.list()) == 0 }

// Inside implements sockets.Relay.
func (s *Set) Inside() int {
	return len(slices.DeleteFunc(s.list(), func(c *conn) bool { return !c.inside }))
}

// Streams implements sockets.Relay.
func (s *Set) Streams(has func(local, remote netip.AddrPort) bool) (streams []sockets.Stream) {
	if s.endsWithCut() {
		return unsaved(s.owing(has))
	}
	s.awaitJoins(has)
	s.unsaved.Store(nil)
	type candidate struct {
		*conn
		active int64
	}
	var all, closed []candidate
	owed := s.owing(has)
	conns, sharing := s.list(), map[[2]netip.AddrPort]int{}
	for _, c := range conns {
		sharing[c.atActor]++
	}
	for _, c := range conns {
		switch {
		case c.covered == nil:
		case sharing[c.atActor] > 1 && c.socket.ending() != nil: // The actor's socket at those addresses may be a later one, with other bytes.
		case has(c.atActor[0], c.atActor[1]):
			all = append(all, candidate{c, c.socket.active.Load()})
		case s.savesLastBytes(c) && !c.socket.flushed.Load():
			closed = append(closed, candidate{c, c.socket.active.Load()})
		}
	}
	latest := func(all []candidate, n int) []candidate {
		slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(b.active, a.active) })
		return all[:min(len(all), n)]
	}
	k := &cut{set: s, moment: s.actor.Moment(), room: s.node.maxOutput, deadline: time.Now().Add(drawPatience)}
	if s.hold != HoldAll {
		closed, k.room = latest(closed, maxClosed), maxLastBytes
	}
	all = append(all, closed...)
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(a.Stream, b.Stream) }) // So that one cut's state is like the last.
	for _, c := range all {
		streams = append(streams, sockets.Stream{
			Local: c.atActor[0], Remote: c.atActor[1], Client: c.Role == outbound, Durable: c.durable, Owed: owed[c.conn],
			Save: func(p sockets.Position) *sockets.Relayed { return k.save(c.conn, p) },
		})
		delete(owed, c.conn)
	}
	return append(streams, unsaved(owed)...)
}

// owing returns the connections that the program has closed, and whose bytes would be missed.
func (s *Set) owing(has func(local, remote netip.AddrPort) bool) map[*conn]bool {
	owed := map[*conn]bool{}
	for _, c := range s.list() {
		if !has(c.atActor[0], c.atActor[1]) && c.owed() {
			owed[c] = true
		}
	}
	return owed
}

// unsaved returns streams that only tell a cut of those.
func unsaved(owed map[*conn]bool) (streams []sockets.Stream) {
	for c := range owed {
		streams = append(streams, sockets.Stream{
			Local: c.atActor[0], Remote: c.atActor[1], Client: true, Owed: true, Save: func(sockets.Position) *sockets.Relayed { return nil },
		})
	}
	return streams
}

// savesLastBytes reports whether cuts save what the actor had written to a connection whose sending it has ended.
// A gateway's client has asked for its bytes, and can do so again.
func (s *Set) savesLastBytes(c *conn) bool { return s.hold == HoldAll || c.Egress }

// hasDurableAt reports whether a durable connection has those addresses in the actor. The kernel frees them while
// its last bytes are still held, and a cut could not tell a new connection with the same ones from it.
func (s *Set) hasDurableAt(at [2]netip.AddrPort) bool {
	return s.hold == HoldAll && at[0].IsValid() && slices.ContainsFunc(s.list(), func(c *conn) bool { return c.atActor == at })
}

// awaitJoins returns once the set has each connection on which the actor may have written.
func (s *Set) awaitJoins(has func(local, remote netip.AddrPort) bool) {
	began := time.Now()
	for key, joined := range s.handshakes.Range {
		ends, limit := key.([2]netip.AddrPort), joinPatience
		switch connected := has(ends[0], ends[1]); {
		case s.hold == HoldAll && connected:
			limit = durablePatience
		case s.hold != HoldAll && !connected:
			continue
		}
		select {
		case <-joined.(chan struct{}):
		case <-time.After(limit - time.Since(began)):
		}
	}
}

// A cut is the set's part in one of the actor's.
type cut struct {
	set    *Set
	moment uint64
	// room is how much more output it may save, and deadline until when it may wait for any.
	room     uint64
	deadline time.Time
	// copied is how much output it has read from the kernel.
	copied int
}

// A noting says how much input the first cut after a moment holds, and how much output it vouches for.
type noting struct{ moment, read, written uint64 }

func (k *cut) save(c *conn, p sockets.Position) *sockets.Relayed {
	k.set.mu.Lock()
	r := c.recordLocked()
	if r.Vouched != nil && c.held != nil { // This cut vouches for no more, even if the verdict comes before its moment has ended.
		c.held.earliest.Store(k.moment + 1)
	}
	k.set.mu.Unlock()
	saved, written, read := &sockets.Relayed{}, r.Base.Output+p.Written, r.Base.Input+p.Read+p.Unread
	_, delivered := c.socket.Offsets()
	end := c.socket.ending()
	if p.Closed {
		if end == nil && (c.durable || k.room > usualOutput) {
			c.socket.drawIn(k.deadline)
			end = c.socket.ending()
		}
		saved.Reset = errors.Is(end, tunnel.ErrReset)
		written, read, p.Ended = c.socket.received(), delivered, !saved.Reset
	}
	switch {
	case p.Closed && !c.durable && (saved.Reset || end == nil && k.room <= usualOutput):
		return nil
	case p.Closed && end == nil: // Its kernel may be waiting to repeat a packet.
		if c.closing = cmp.Or(c.closing, time.Now()); time.Since(c.closing) < durablePatience {
			return &sockets.Relayed{Later: true}
		} else if c.durable {
			k.set.unsaved.Store(new(fmt.Sprintf("a failover would reset its connection at %v, whose socket no process has", c.atActor[0])))
		}
		return nil
	case !p.Closed && (end != nil && !p.Ended || read > delivered || written < c.socket.received()): // Another socket has taken its addresses.
		return nil
	case p.Unread > 0 && k.set.once(c): // Even after a reset the program could read those.
		return nil
	}
	if c.durable || p.Ended && k.set.savesLastBytes(c) || c.mayHold(written) {
		var err error
		switch saved.Output, err = k.output(c.socket, written, p.Unsent); {
		case errors.Is(err, ErrLater):
			return &sockets.Relayed{Later: true}
		case errors.Is(err, errNoRoom) && c.durable:
			return &sockets.Relayed{Refusal: tracee.Unsupported("over %d MiB that durable connections have yet to send", k.set.node.maxOutput>>20)}
		case err != nil && c.durable: // A refusal would never end, as only a commit lets the urgent byte leave.
			k.set.unsaved.Store(new(fmt.Sprintf("a failover would reset its connection at %v: %v", c.atActor[0], err)))
		case err != nil && p.Closed:
			return nil
		}
	}
	r.Kept, r.Delivered, r.At = written-uint64(len(saved.Output)), read, counters{}
	note := noting{k.moment, read, min(written, *cmp.Or(r.Vouched, &written))}
	if r.Vouched == nil { // Otherwise the anchor may have other bytes than those that have been written since.
		if r.Vouched = &written; p.Ended {
			written++
		}
	}
	saved.Note = r.encode()
	k.set.mu.Lock()
	defer k.set.mu.Unlock()
	c.noteLocked(note)
	return saved
}

// mayHold reports whether the bytes before written that have yet to leave may be waiting for a cut. That cut must then save them.
func (c *conn) mayHold(written uint64) bool {
	kept, _ := c.socket.Offsets()
	return c.guard != nil && written-kept <= wholeRequest+tunnel.Window
}

// noteLocked keeps the first and the latest of a long run of cuts without a commit. Of a hot actor's, one of the latest is committed.
func (c *conn) noteLocked(note noting) {
	const most = 64
	if n := len(c.noted); n > 0 && c.noted[n-1].read >= note.read && c.noted[n-1].written >= note.written {
		return
	}
	if len(c.noted) == most {
		c.noted = slices.Delete(c.noted, 1, 2)
	}
	c.noted = append(c.noted, note)
}

// An ending is a stream through an egress node that was over at some moment.
type ending struct {
	egress, stream string
	moment         uint64
}

// followCommits lets anchors forget what each commit holds, until the set ends.
func (s *Set) followCommits() {
	for saved := uint64(0); ; {
		if s.actor.AwaitSaved(s.ctx, &saved) != nil {
			return
		}
		over := map[string][]string{}
		s.mu.Lock()
		for _, c := range s.conns {
			c.committedLocked(saved)
		}
		for ; len(s.ended) > 0 && s.ended[0].moment < saved; s.ended = s.ended[1:] {
			over[s.ended[0].egress] = append(over[s.ended[0].egress], s.ended[0].stream)
		}
		s.mu.Unlock()
		for address, streams := range over {
			s.forget(address, streams...)
		}
	}
}

// committedLocked says that all moments before saved are.
func (c *conn) committedLocked(saved uint64) {
	for ; len(c.noted) > 0 && c.noted[0].moment < saved; c.noted = c.noted[1:] {
		c.covered.Committed(c.noted[0].read)
		c.committed = c.noted[0].written
	}
}

// committedOutput returns how much of a connection's output the cuts before saved hold, or later ones that are committed.
func (s *Set) committedOutput(c *conn, saved uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.committedLocked(saved)
	return c.committed
}

func (s *Set) forget(address string, streams ...string) {
	s.node.egress.tell(tunnel.Instance{Address: address, ID: s.id, Epoch: s.epoch}, tunnel.ForgetPattern, streams, askFor)
}

// askForCommit has one taken in the background, unless it has asked already.
func (s *Set) askForCommit() {
	if !s.asking.Swap(true) {
		go func() {
			defer s.asking.Store(false)
			_ = s.actor.SaveMoment(s.ctx, s.actor.Moment()) // It fails only as the instance ends.
		}()
	}
}

// drawIn has the socket receive what its closed peer still holds. No more can follow, so the larger buffer changes nothing else.
func (s *socket) drawIn(deadline time.Time) {
	if s.fixBuffers(4*wideBuffer) != nil {
		return
	}
	kept, _ := s.Offsets()
	s.Peek(make([]byte, 1), kept) // Any read announces the new window.
	_ = s.control(func(fd int) error {
		for wait := time.Until(deadline); wait > 0; wait = time.Until(deadline) {
			if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, int(wait.Milliseconds())+1); n > 0 {
				break
			}
		}
		return nil
	})
}
