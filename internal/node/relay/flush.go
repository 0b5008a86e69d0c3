package relay

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/network"
)

// flushPatience is how long Flush waits for far ends that take nothing.
const flushPatience = 30 * time.Second

// Owes reports whether a far end has yet to get the last bytes of a connection whose sending the actor has ended.
func (s *Set) Owes() bool {
	return slices.ContainsFunc(s.list(), func(c *conn) bool { return c.socket.owes() })
}

// owed reports whether bytes that a far end would miss are in the socket, or may be in its forwarder's.
func (c *conn) owed() bool {
	kept, delivered := c.socket.Offsets()
	arrived := int64(kept)
	if c.socket.owes() {
		arrived = min(arrived, c.answered.Load())
	}
	return c.Role == outbound && sockets.Missed(int64(c.socket.received())-arrived, delivered > 0)
}

// strand tells the actor of a connection that a fault is about to end, if that loses bytes and the program has closed it.
func (s *Set) strand(c *conn) {
	if !c.owed() {
		return
	}
	var held bool
	netns, err := s.actor.NetNS()
	if err == nil {
		defer netns.Close()
		held, err = network.Held(netns, c.atActor[0], c.atActor[1])
	}
	if err == nil && !held { // Otherwise the instance is ending.
		s.actor.Strand(c.Remote)
	}
}

func (s *Set) list() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.conns))
}

// Flush is [Backlog.Flush] for all the actor's connections.
func (s *Set) Flush(ctx context.Context, netns *os.File) error {
	s.joining.Lock() // A program can connect, write and exit before the set has its connection.
	b := &Backlog{conns: s.list(), direct: true}
	s.joining.Unlock()
	err := b.Flush(ctx, netns)
	for _, c := range b.conns {
		if d := c.held; d != nil {
			d.overdue.Store(err != nil && d.held.Load())
		}
	}
	return err
}

// GiveUp follows the last Flush. Whatever closed connections have not sent by then ends with the instance, unless a commit is to release it.
func (s *Set) GiveUp(netns *os.File) error {
	relayed := map[[2]netip.AddrPort]bool{}
	for _, c := range s.list() {
		relayed[c.atActor] = true
		if c.waiting.Load() || c.held == nil || !c.held.overdue.Load() {
			s.strand(c)
		}
	}
	closing, _, err := network.Queued(netns)
	for ends, c := range closing {
		if !relayed[ends] && sockets.MissedOfClosed(c.Queued, c.Received) {
			s.actor.Strand(ends[1])
		}
	}
	return err
}

// Overdue returns the connections whose durable replies were waiting for a commit when Flush gave up, or nil.
func (s *Set) Overdue() *Backlog {
	conns := slices.DeleteFunc(s.list(), func(c *conn) bool { return c.held == nil || !c.held.overdue.Load() })
	if len(conns) == 0 {
		return nil
	}
	return &Backlog{conns: conns}
}

// A Backlog is what a program that has exited had yet to send. What it has left running cannot add to that.
type Backlog struct {
	conns []*conn
	// direct includes the connections that are not relayed.
	direct bool

	// inbound has the gateways' connections by the address of the worker's socket.
	inbound map[netip.AddrPort]*conn
	closing map[[2]netip.AddrPort]network.Closed
	// due is how far the actor had written to each of inbound, or somewhat further.
	due map[netip.AddrPort]uint64
}

// Flush returns once the connections that the program has closed have been sent to their ends, as a kernel would send them,
// and gateways have what was written to the others. Netns is the actor's. It gives up if none has advanced for flushPatience.
func (b *Backlog) Flush(ctx context.Context, netns *os.File) error {
	b.inbound = map[netip.AddrPort]*conn{}
	for _, c := range b.conns {
		if c.Role == inbound {
			b.inbound[c.socket.local()] = c
		}
	}
	delete(b.inbound, netip.AddrPort{}) // Those have been closed meanwhile.
	var last progress
	for advanced, step := time.Now(), time.Millisecond; ; step = min(2*step, flushStep) {
		now, err := b.look(netns)
		if err != nil || now.pending == 0 {
			return err
		} else if now != last {
			last, advanced = now, time.Now()
		} else if time.Since(advanced) > flushPatience {
			return fmt.Errorf("their far ends have taken nothing for %v", flushPatience)
		}
		if err := timers.Sleep(ctx, step); err != nil {
			return err
		}
	}
}

// A progress changes whenever a far end takes some of a backlog.
type progress struct{ pending, unsent, sent uint64 }

// look asks the actor's sockets first, since bytes and their end leave those only once the worker's have them.
func (b *Backlog) look(netns *os.File) (p progress, _ error) {
	closing, open, err := network.Queued(netns, slices.Collect(maps.Keys(b.inbound))...)
	if err != nil {
		return p, err
	}
	if b.closing == nil {
		b.closing, b.due = closing, map[netip.AddrPort]uint64{}
		for at, c := range b.inbound {
			b.due[at] = c.socket.received() + uint64(open[at])
		}
	}
	for ends, c := range closing {
		if b.closing[ends].Queued > 0 && (b.direct || b.inbound[ends[1]] != nil) {
			p.pending, p.unsent = p.pending+1, p.unsent+uint64(c.Queued)
		}
	}
	for _, c := range b.conns {
		at := c.socket.local()
		sent, _ := c.socket.Offsets()
		queued := open[at] > 0 || sent < c.socket.received()
		if c.socket.owes() || b.inbound[at] == c && sent < b.due[at] && queued { // Neither holds once it is closed.
			p.pending, p.sent = p.pending+1, p.sent+sent
		}
	}
	return p, nil
}
