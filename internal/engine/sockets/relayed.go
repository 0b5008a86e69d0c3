package sockets

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
)

// ErrRelayed marks the failure of a restore after a failover that might work without an [Arrival].
var ErrRelayed = errors.New("with its connections")

// A Relay has routine cuts note where the worker's relayed connections stand, so that those can outlive a failover.
// Unlike for a [Carry], they go on meanwhile. It is called while the actor is stopped.
type Relay interface {
	// Streams returns the connections to save. Has tells whether the actor has a descriptor for the connected socket at those addresses.
	Streams(has func(local, remote netip.AddrPort) bool) []Stream
	// Note is saved with every cut, and comes back from a restore as an End without a descriptor.
	Note() []byte
	// Empty reports whether it has neither a stream nor a note.
	Empty() bool
	// Inside returns how many sockets it has in the actor's network namespace.
	Inside() int
}

// A Stream is a connection that the worker relays.
type Stream struct {
	// Local and Remote are the addresses of the actor's socket, and Client says that this has called connect.
	Local, Remote netip.AddrPort
	Client        bool
	// Durable says that the cut fails if it cannot read the socket.
	Durable bool
	// Owed says that the worker's socket has bytes that the far end would miss.
	Owed bool
	// Save describes the worker's end. If it returns nil, a restore resets the connection.
	Save func(Position) *Relayed
}

// A Position is where the actor's socket stands, counted from when that was made or restored.
type Position struct {
	// Read counts the bytes that the program has read, and Unread those after them that the cut saves.
	Read, Unread uint64
	// Written counts those that it has written, and Ended says that their end has followed.
	Written uint64
	Ended   bool
	// Unsent returns the last n bytes that were written, or as many as the socket still has. If it cannot read them, the attempt fails.
	Unsent func(n int) []byte
	// Closed says that the program has let go of the socket, of which nothing else is known then.
	Closed bool
}

// Relayed is what a cut saves of the worker's end of a [Stream].
type Relayed struct {
	// Note is as in End.
	Note []byte
	// Output is the last of what the actor has written, and Reset says that a reset has followed it.
	Output []byte
	Reset  bool
	// Later has the cut tried again.
	Later bool
	// Refusal fails the cut.
	Refusal error
}

// maxUnread bounds the unread bytes that are saved of a Stream. A program may have peeked at those. The rest can come again.
const maxUnread = 16 << 10

// saveStreams fills in State.Relayed.
func (c *capture) saveStreams() error {
	if c.Relay == nil {
		return nil
	}
	c.state.RelayNote = c.Relay.Note()
	held, taken := map[tuple]*tcpSocket{}, map[tuple]bool{}
	for _, t := range c.tcp {
		switch {
		case t.info.State == closed:
		case t.outside && t.Phase == Ended, t.Phase == Direct, t.Phase == Paired && c.relayed[t.Peer].Note != nil:
			held[t.tuple()] = t
		case t.outside && t.Phase == Refused, t.Phase == Connecting:
			again := t.copyAs(Connecting)
			if again.Client = true; c.saveOptions(t.fd, &again.Common) == nil {
				c.state.Relayed = append(c.state.Relayed, again.TCP)
			}
		}
	}
	var failure error // All are asked even so, or each that is late would take attempts of its own.
	streams := c.Relay.Streams(func(local, remote netip.AddrPort) bool { return held[tuple{local, remote}] != nil })
	read := c.readStreams(streams, held)
	for _, s := range streams {
		at, before := tuple{s.Local, s.Remote}, len(c.state.Relayed)
		if taken[at] || !s.Local.IsValid() || !s.Remote.IsValid() { // A restore could not make it.
			continue
		}
		failure = cmp.Or(failure, c.saveStream(s, read[at]))
		if taken[at] = len(c.state.Relayed) > before; s.Client && s.Owed && held[at] == nil {
			c.state.owe(Owed{Remote: s.Remote, Relayed: taken[at], Carried: c.carry != nil && len(c.carry.Relayed) > 0})
		}
	}
	if failure != nil {
		return failure
	}
	return c.findStranded(taken)
}

func (t *tcpSocket) copyAs(phase Phase) *tcpSocket {
	com := t.Common
	com.Options = nil
	return &tcpSocket{TCP: &TCP{Common: com, Phase: phase, Local: t.Local, Remote: t.Remote}, fd: t.fd, info: t.info}
}

// A streamSocket is the actor's end of a Stream, with what saveInside has made of it.
type streamSocket struct {
	*tcpSocket
	err error
}

// readStreams reads their sockets' options. That is most of the work, and many threads can share it.
func (c *capture) readStreams(streams []Stream, held map[tuple]*tcpSocket) map[tuple]*streamSocket {
	read := make(map[tuple]*streamSocket, len(streams))
	for _, s := range streams {
		if at := (tuple{s.Local, s.Remote}); held[at] != nil {
			read[at] = &streamSocket{tcpSocket: held[at].copyAs(Paired)}
		}
	}
	_ = parallel.Each(slices.Collect(maps.Values(read)), socketsShare, func(s *streamSocket) error { s.err = c.saveInside(s.tcpSocket); return nil })
	return read
}

// saveStream leaves out a connection that it cannot read, unless that is durable. Own is the actor's socket, or nil.
func (c *capture) saveStream(s Stream, own *streamSocket) error {
	if own == nil {
		return c.saveUnheld(s)
	}
	t, err := own.tcpSocket, own.err
	if errors.Is(err, errPending) { // An open socket's can only be stamps of SO_TIMESTAMPING, or a passing one. The kernel promises neither.
		t.Failed, err = false, nil
	}
	n, errTally := t.tally()
	if n.state == closed { // The next attempt saves its last bytes.
		return busy("connection to %v has just ended", t.Remote)
	}
	unread := min(n.in, maxUnread)
	if gotFIN(n.state) && t.ShutWrite { // Its stream is about to be forgotten.
		unread = n.in
	}
	if err = cmp.Or(err, errTally); err == nil {
		err = c.saveInbound(t, unread, nil)
	}
	if err != nil && s.Durable || obstacle.In(err, obstacle.Woken, obstacle.Exposed) {
		return err
	} else if err != nil {
		return nil //nolint:nilerr // A restore resets it.
	}
	saved := s.Save(Position{
		Read: n.received - uint64(n.in+count(gotFIN(n.state))), Unread: uint64(unread),
		Written: n.acked + uint64(n.out) - uint64(count(s.Client)+count(wroteFIN(n.state))),
		Ended:   t.ShutWrite,
		Unsent:  func(last int) (tail []byte) { tail, err = c.peekWritten(t, last, n); return tail },
	})
	if saved == nil || err != nil { // A commit would let bytes leave that it does not hold.
		return err
	} else if saved.Refusal != nil {
		return saved.Refusal
	} else if saved.Later {
		return busy("the bytes for %v have yet to be copied", t.Remote)
	}
	relay := c.addRelayed(s, saved, Paired)
	relay.Peer, relay.ShutWrite = t.ID, gotFIN(n.state) && unread == n.in
	t.Peer, t.Client, t.Marked = relay.ID, s.Client, true
	t.Options = withoutDevice(t.Options)
	c.state.Relayed = append(c.state.Relayed, t.TCP)
	return nil
}

// peekWritten returns the last n bytes that had been written at a tally. They are right even in an attempt that a sleeper spoils.
func (c *capture) peekWritten(t *tcpSocket, n int, then tally) ([]byte, error) {
	tail, err := c.peekUnsent(t, n, then.out)
	if len(tail) == 0 {
		return nil, err
	}
	if now, err := t.tally(); err != nil {
		return nil, err
	} else if now.acked+uint64(now.out) != then.acked+uint64(then.out) {
		return nil, obstacle.Woken
	}
	return tail, nil
}

// saveUnheld saves a connection that the actor has closed, or has yet to accept.
func (c *capture) saveUnheld(s Stream) (err error) {
	var own inetEntry
	if !s.Client && c.listenerFor(s.Local) != nil {
		if own, err = c.findTCP(tuple{s.Local, s.Remote}); err != nil {
			return err
		}
	}
	waiting := own.state != 0 && !wroteFIN(own.state)
	if waiting && own.inode != 0 {
		return nil
	}
	switch saved := s.Save(Position{Closed: !waiting}); {
	case saved == nil:
	case saved.Refusal != nil:
		return saved.Refusal
	case saved.Later:
		return busy("closed socket at %v has yet to send its last bytes", s.Local)
	case waiting:
		c.addRelayed(s, saved, Waiting).Listener, err = c.queueOf(tuple{s.Remote, s.Local})
	case saved.Reset:
		c.addRelayed(s, saved, Ended).Failed = true
	default:
		c.addRelayed(s, saved, Widowed)
	}
	return err
}

// addRelayed adds the worker's end of a stream.
func (c *capture) addRelayed(s Stream, saved *Relayed, phase Phase) *TCP {
	const buffer = 1 << 20 // The worker sets its own. This fixes the scale of the window.
	t := &TCP{
		Common: Common{ID: c.newID(), Family: familyOf(s.Remote.Addr()), Type: unix.SOCK_STREAM, Protocol: unix.IPPROTO_TCP, SendBuffer: buffer, ReceiveBuffer: 16 * buffer},
		Phase:  phase, Local: s.Remote, Remote: s.Local, Client: !s.Client, Marked: true,
		Note: saved.Note, Inbound: saved.Output, Delivered: len(saved.Output),
	}
	c.state.Relayed = append(c.state.Relayed, t)
	return t
}

// replaced adds sockets to a list, in place of any with their IDs.
func replaced(all, by []*TCP) []*TCP {
	ids := map[uint64]bool{}
	for _, t := range by {
		ids[t.ID] = true
	}
	return append(slices.DeleteFunc(all, func(t *TCP) bool { return ids[t.ID] }), by...)
}
