package sockets

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A tcpSocket is a TCP socket during a capture.
type tcpSocket struct {
	*TCP
	fd   int
	info *timedInfo
	// outside says that it leads to another host, or to the worker.
	outside bool
	// Of a waiting client: its connection is in the accept queue, and it has written bytes.
	queued, wrote bool
	shield        nscall.Shield // set if it has an urgent byte
}

func (t *TCP) tuple() tuple { return tuple{t.Local, t.Remote} }

// age returns how long ago a socket that has sent nothing was connected, or -1.
func (t *tcpSocket) age() int {
	if t.info.State == synSent {
		return -1
	}
	return int(t.info.Last_data_sent)
}

// connectedAt is the same on the monotonic clock, for sockets that were read at different times.
func (t *tcpSocket) connectedAt() time.Duration {
	if t.age() < 0 {
		return math.MaxInt64 / 2
	}
	return t.info.at - time.Duration(t.age())*time.Millisecond
}

// A timedInfo is what the kernel said of a socket, and when.
type timedInfo struct {
	*unix.TCPInfo
	at time.Duration
}

// lastTick reads the clock by which the kernel counts ages.
func lastTick() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &now) // It cannot fail.
	return time.Duration(now.Nano())
}

func tcpInfo(fd int) (*timedInfo, error) {
	for tries := 1; ; tries++ {
		at := lastTick()
		info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		if err != nil {
			return nil, fmt.Errorf("get TCP_INFO: %w", err)
		}
		if lastTick() == at || tries == 8 {
			return &timedInfo{info, at}, nil
		}
	}
}

// wroteFIN reports whether a connection in the state was shut down for writing.
func wroteFIN(state uint8) bool {
	return slices.Contains([]uint8{finWait1, finWait2, closing, lastAck, timeWait, closed}, state)
}

// gotFIN reports whether nothing more can arrive in the state.
func gotFIN(state uint8) bool {
	return slices.Contains([]uint8{closeWait, closing, lastAck, timeWait, closed}, state)
}

func (c *capture) addTCP(fd int, com Common) error {
	info, err := tcpInfo(fd)
	if err != nil {
		return err
	}
	t, err := inetAddresses(fd, com.Family)
	if err != nil {
		return err
	}
	mark, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK)
	if err != nil {
		return err
	}
	end := c.relayed[com.ID]
	if end.Local.IsValid() {
		t = tuple{end.Local, end.Remote}
	}
	saved := &TCP{Common: com, Local: t.local, Remote: t.remote, Marked: mark == OutsideMark, Note: end.Note}
	c.tcp = append(c.tcp, &tcpSocket{TCP: saved, fd: fd, info: info})
	return nil
}

// linkTCP saves the TCP sockets, now that all are known.
func (c *capture) linkTCP() error {
	connected := map[tuple]*tcpSocket{}
	c.listeners, c.queues = map[uint16][]*tcpSocket{}, map[uint16]map[netip.AddrPort]uint64{}
	for _, t := range c.tcp {
		switch t.info.State {
		case listening:
			c.listeners[t.Local.Port()] = append(c.listeners[t.Local.Port()], t)
		case closed:
		default:
			connected[t.tuple()] = t
		}
	}
	// Ages are all that tells the order of an accept queue.
	slices.SortStableFunc(c.tcp, func(a, b *tcpSocket) int {
		return cmp.Or(cmp.Compare((a.connectedAt()-b.connectedAt()).Round(time.Millisecond), 0), cmp.Compare(a.ID, b.ID))
	})
	var todo []func() error
	for _, t := range c.tcp {
		c.state.TCP = append(c.state.TCP, t.TCP)
		if t.Phase == Paired { // saved with its peer
			continue
		}
		save := c.planTCP(t, connected[t.tuple().reverse()])
		todo = append(todo, func() error {
			if err := save(); err != nil {
				return fmt.Errorf("TCP socket at %v: %w", t.Local, err)
			}
			return nil
		})
	}
	if err := parallel.Each(todo, socketsShare, func(save func() error) error { return save() }); err != nil {
		return err
	}
	if err := c.saveClosedClients(connected); err != nil {
		return err
	}
	if err := c.saveOrphans(connected); err != nil {
		return err
	}
	return c.saveAcceptQueues()
}

// planTCP returns the function that saves t and its peer, which may be nil or t itself.
// That touches no other socket, and need not run in the actor's namespace.
func (c *capture) planTCP(t, peer *tcpSocket) func() error {
	t.Client = c.listenerFor(t.Local) == nil // a guess, unless a pair's counters tell
	switch {
	case t.info.State == listening:
		t.Phase, t.Backlog = Listening, int(t.info.Sacked)
		return func() error { return c.saveOptions(t.fd, &t.Common) }
	case t.info.State == closed:
		return func() error { return c.saveUnconnected(t) }
	case peer != nil && t.info.State != synSent && peer.info.State != synSent:
		t.Phase, t.Peer, peer.Phase, peer.Peer = Paired, peer.ID, Paired, t.ID
		return func() error { return c.savePair(t, peer) }
	}
	return func() error { return c.saveSingle(t) }
}

// saveInside saves the options and flags of a socket that is not merely reset.
func (c *capture) saveInside(t *tcpSocket) error {
	if err := c.saveOptions(t.fd, &t.Common); err != nil {
		return err
	}
	ready, err := events(t.fd)
	if err != nil {
		return err
	}
	var ulp [16]byte
	if n, _ := getOption(t.fd, unix.SOL_TCP, unix.TCP_ULP, ulp[:]); n != 0 && ulp[0] != 0 {
		return tracee.Unsupported("TCP socket with the %s protocol on top", unix.ByteSliceToString(ulp[:]))
	}
	t.Failed = ready&unix.POLLERR != 0
	if t.Phase == Idle || t.Phase == Ended || t.Phase == Refused {
		return nil
	}
	// The state is read after the flags, so that a FIN is not taken for a shutdown.
	if t.info, err = tcpInfo(t.fd); err != nil {
		return err
	}
	t.ShutRead, t.ShutWrite = ready&unix.POLLRDHUP != 0 && !gotFIN(t.info.State), wroteFIN(t.info.State)
	if t.Failed && t.Phase != Direct { // a direct one's stays with it
		return errPending
	}
	return nil
}

var errPending = busy("error pending")

func (c *capture) saveUnconnected(t *tcpSocket) error {
	switch {
	case !t.Remote.IsValid():
		t.Phase = Idle
	case t.info.Rtt == 0 && t.info.Bytes_acked == 0 && t.info.Bytes_received == 0:
		t.Phase = Refused
		if err := t.saveAutomatic(); err != nil {
			return err
		}
	default:
		t.Phase = Ended
	}
	if err := c.saveInside(t); err != nil || t.Phase != Ended {
		return err
	}
	return c.saveDelivered(t)
}

func (t *tcpSocket) saveAutomatic() (err error) {
	t.Automatic, err = automatic(t.fd)
	return err
}

// saveSingle saves a connection whose other end the actor does not hold.
func (c *capture) saveSingle(t *tcpSocket) error {
	var peer inetEntry
	var err error
	direct := t.Note == nil && !t.Marked && !t.tuple().inside()
	outside := direct || t.Note == nil && t.Marked
	if !outside {
		if peer, err = c.findTCP(t.tuple().reverse()); err != nil {
			return err
		}
	}
	// This is read after the peer: all that the peer no longer held is here by now.
	was := t.info.State
	if t.info, err = tcpInfo(t.fd); err != nil {
		return err
	}
	outside = outside || t.Note == nil && peer.foreign()
	t.outside = outside
	unaccepted := !wroteFIN(peer.state) && (peer.state != 0 || t.info.Bytes_received == 0)
	switch state := t.info.State; {
	case state == closed:
		return c.saveUnconnected(t)
	case direct && c.carry != nil:
		return c.saveDirect(t)
	case !outside && (was == synSent || unaccepted) && c.listenerFor(t.Remote) != nil:
		t.Phase, t.queued = Waiting, peer.state == established || peer.state == closeWait
		t.wrote = t.written() > count(wroteFIN(state) && t.info.Notsent_bytes > 0)
		return c.saveInside(t)
	case state == synSent:
		t.Phase, t.Failed = Refused, true
		return t.saveAutomatic()
	case outside || !gotFIN(state) && !wroteFIN(peer.state):
		t.Phase, t.Failed = Ended, true
		return nil
	case !gotFIN(state) && peer.out > 1:
		if err := c.drawIn(t, peer); err != nil {
			return err
		}
	}
	t.Phase = Widowed
	if err := c.saveInside(t); err != nil {
		return err
	}
	return c.saveDelivered(t)
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// listenerFor returns a listener that takes connections to the address, or nil.
func (c *capture) listenerFor(a netip.AddrPort) *tcpSocket {
	for _, l := range c.listeners[a.Port()] {
		if l.takes(a) {
			return l
		}
	}
	return nil
}

func (t *TCP) takes(a netip.AddrPort) bool {
	own := t.Local.Addr()
	return t.Local == a || t.Local.Port() == a.Port() && own.IsUnspecified() && (own.Is6() || a.Addr().Is4())
}

// saveClosedClients saves the connections in accept queues whose clients were
// the actor's and have been closed. Connections from outside are left out: the
// actor has seen nothing of them.
func (c *capture) saveClosedClients(held map[tuple]*tcpSocket) error {
	families := map[int]bool{}
	for _, t := range c.tcp {
		if t.Phase == Listening && t.info.Unacked > 0 { // for a listener, the length of its queue
			families[t.Family] = true
		}
	}
	for family := range families {
		entries, err := c.dumpInet(family, unix.IPPROTO_TCP)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.foreign() || e.state != established && e.state != closeWait ||
				c.listenerFor(e.local) == nil || !e.inside() || held[e.reverse()] != nil {
				continue
			}
			if err := c.saveClosedClient(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *capture) saveClosedClient(queued inetEntry) error {
	client, err := c.findTCP(queued.reverse())
	if err != nil || client.foreign() {
		return err
	}
	// A worker's socket leaves no trace if it was reset, but then neither does this end.
	if queued, err = c.findTCP(queued.tuple); err != nil || queued.state == 0 || client.state == synSent {
		return err
	}
	t := c.addClosedClient(queued.reverse(), queued.in+client.out)
	t.queued, t.wrote = true, queued.state != closeWait || queued.in > 1
	return nil
}

// addClosedClient adds a waiting client that has no descriptor, and has sent about so many bytes.
func (c *capture) addClosedClient(at tuple, sent int) *tcpSocket {
	t := &tcpSocket{
		TCP: &TCP{
			Common: Common{ID: c.newID(), Family: familyOf(at.remote.Addr()), Type: unix.SOCK_STREAM, Protocol: unix.IPPROTO_TCP},
			Phase:  Waiting, Closed: true, Local: at.local, Remote: at.remote,
		},
		fd: -1, info: &timedInfo{&unix.TCPInfo{Bytes_sent: uint64(max(sent, 1))}, lastTick()},
	}
	c.tcp, c.state.TCP = append(c.tcp, t), append(c.state.TCP, t.TCP)
	return t
}
