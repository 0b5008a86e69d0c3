package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/network"
)

// ErrLater means that a stream cannot be carried on here at present.
var ErrLater = errors.New("the connection is on its way")

// An Actor is the instance that a Set belongs to.
type Actor interface {
	Tenant() string
	// Heard reports whether the instance may act and be heard at this instant.
	Heard() bool
	// AwaitPause, Moment and SaveMoment are those of package actor.
	AwaitPause(ctx context.Context)
	Moment() uint64
	SaveMoment(ctx context.Context, moment uint64) error
}

// A Set is the relayed connections of one instance. Goroutines may share it.
type Set struct {
	node    *Node
	id      string
	epoch   uint64
	actor   Actor
	owner   fair.Owner
	durable bool
	// ctx ends, with tunnel.ErrReset as its cause, when the connections must.
	ctx   context.Context
	reset context.CancelCauseFunc

	// heirless says that it began with no connection.
	heirless bool
	// joining is held for reading while a connection of the actor's is completed.
	joining sync.RWMutex

	// left says that the node has its direct connections. Node.mu guards it.
	left bool
	// closing is set by Survey.
	closing []netip.AddrPort

	mu      sync.Mutex
	conns   map[string]*conn
	widened map[*conn]bool
	running bool
	carry   *sockets.Carry
}

// NewSet returns the set of an instance, with the sockets that its restore has brought and those
// that the last worker has left. They stand still until Start. With durable set, nothing passes
// to a gateway that a failover could take back.
func (n *Node) NewSet(id string, epoch uint64, actor Actor, durable bool, arrived []sockets.End) *Set {
	s := &Set{
		node: n, id: id, epoch: epoch, actor: actor, durable: durable, owner: fair.Owner{Tenant: actor.Tenant(), Name: id},
		conns: map[string]*conn{}, widened: map[*conn]bool{},
	}
	s.ctx, s.reset = context.WithCancelCause(tunnel.WithBacklogs(n.ctx, n.backlogs, s.owner))
	for _, c := range n.claim(s) {
		s.addLocked(c)
	}
	for _, e := range arrived {
		var r record
		err := cbor.Unmarshal(e.Note, &r)
		if err != nil || r.Actor != id || r.Epoch != epoch { // The cut was for another instance.
			_ = sockets.Reset(e.FD) // One that has ended needs no reset.
			unix.Close(e.FD)
		} else if c, err := n.newConn(r, e.FD); err == nil {
			s.addLocked(c)
		} else {
			slog.Error("a connection is lost in a move", "actor", id, "error", err)
		}
	}
	s.heirless = len(s.conns) == 0
	return s
}

func (s *Set) addLocked(c *conn) {
	s.conns[c.Stream], c.free = c, s.node.places.Take(s.owner)
	g := gated{c.socket, s.actor.Heard, s.actor.AwaitPause}
	if c.end = g; s.durable && c.Role == inbound {
		c.end = &durable{gated: g, actor: s.actor, widen: func() { s.widen(c) }}
	}
}

func (s *Set) widen(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.widened[c] && len(s.widened) < maxWide {
		s.widened[c] = c.socket.fixBuffers(wideBuffer) == nil
	}
}

// Portable reports whether the connections can outlive this instance or worker, which they cannot on a node without a network.
func (s *Set) Portable() bool { return s.node.config.Network != nil }

// Inbound returns how many connections gateways have open.
func (s *Set) Inbound() (all int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		if c.Role == inbound {
			all++
		}
	}
	return all
}

// Start lets the connections run: for the first time, or after a handover that was called off.
func (s *Set) Start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.carry != nil {
		s.carry.Close()
		s.carry = nil
	}
	if s.running || s.ctx.Err() != nil {
		return
	}
	s.running = true
	if s.heirless && s.epoch > 1 {
		go s.node.egress.dismiss(s.id, s.epoch)
	}
	for _, c := range s.conns {
		if c.Role == inbound {
			s.startLocked(c, longPatience) // Its gateway may have yet to hear of the move.
		} else {
			s.startLocked(c, patience)
		}
	}
}

func (s *Set) startLocked(c *conn, wait time.Duration) {
	var dial dialer
	if c.Role == outbound {
		dial = func(ctx context.Context, last error) (net.Conn, error) { return s.callForwarder(ctx, c, last) }
	}
	c.start(s.ctx, wait, dial, func(err error) {
		if errors.Is(err, tunnel.ErrPaused) && !c.socket.isBroken() {
			return
		}
		if errors.Is(err, errAbandoned) && c.Role == outbound {
			slog.Warn("reset a connection whose forwarder is gone", "actor", s.id, "remote", c.Remote, "forwarder", c.Forwarder)
		}
		s.remove(c, err == nil)
		if errors.Is(err, errAbandoned) && c.Egress && s.actor.Heard() {
			go s.node.loseEgress(c)
		}
	})
}

func (s *Set) remove(c *conn, orderly bool) {
	s.mu.Lock()
	if s.conns[c.Stream] == c {
		delete(s.conns, c.Stream)
	}
	delete(s.widened, c)
	s.mu.Unlock()
	c.close(orderly)
}

// Reserve holds a place for a connection that is being made, until free is called.
// That is nil if the instance has its share of the worker's descriptors.
func (s *Set) Reserve() (free func()) { return s.node.places.TryFor(s.owner) }

// Open takes over a new connection to the actor, and joins it to the gateway that has asked for it.
func (s *Set) Open(stream string, toActor net.Conn, accept tunnel.Accepter) error {
	fd, err := release(toActor)
	if err != nil {
		return err
	}
	c, err := s.node.newConn(record{Role: inbound, Stream: stream, Actor: s.id, Epoch: s.epoch}, fd)
	if err != nil {
		return err
	}
	s.mu.Lock()
	if !s.running || s.conns[stream] != nil {
		s.mu.Unlock()
		c.close(false)
		return ErrLater
	}
	s.addLocked(c)
	s.startLocked(c, patience)
	stopped := c.stopped
	s.mu.Unlock()
	return c.answer(stopped, accept)
}

// release turns a connection into a bare descriptor.
func release(conn net.Conn) (fd int, err error) {
	defer conn.Close()
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return -1, err
	}
	closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, err)
}

// Resume carries an inbound stream on. The error is tunnel.ErrReset if that is gone, or ErrLater.
func (s *Set) Resume(stream string, accept tunnel.Accepter) error {
	s.mu.Lock()
	c, running := s.conns[stream], s.running
	if !running || c == nil || c.Role != inbound {
		s.mu.Unlock()
		if !running {
			return ErrLater
		}
		return tunnel.ErrReset
	}
	stopped := c.stopped
	s.mu.Unlock()
	return c.answer(stopped, accept)
}

// pause stops every connection, and tells its peer to wait.
func (s *Set) pause() {
	s.joining.Lock()
	defer s.joining.Unlock()
	s.mu.Lock()
	var stopping []chan struct{}
	for _, c := range s.conns {
		if s.running {
			c.stop(tunnel.ErrPaused)
			stopping = append(stopping, c.stopped)
		}
	}
	s.running = false
	s.mu.Unlock()
	for _, stopped := range stopping {
		<-stopped
	}
}

// Depart returns the Carry for the instance's last cut. Start, Leave or End must follow.
func (s *Set) Depart() *sockets.Carry {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.carry = &sockets.Carry{Note: func(remote netip.AddrPort) []byte {
		return record{
			Role: outbound, Stream: rand.Text(), Actor: s.id, Epoch: s.epoch + 1, Remote: remote, Forwarder: s.node.config.Address,
		}.encode()
	}}
	return s.carry
}

// Pack stops the relayed connections, and adds them to the Carry. Call it just before a move's last cut.
func (s *Set) Pack() {
	s.pause()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		r := c.record
		r.Epoch, r.At = s.epoch+1, counters{}
		r.Kept, r.Delivered = c.socket.Offsets()
		_ = c.socket.control(func(fd int) error { // It stays open until the set starts or ends.
			end := sockets.End{FD: fd, Note: r.encode()}
			if r.Egress {
				end.Local, end.Remote = r.Remote, netip.AddrPortFrom(network.Address, r.Port)
			}
			s.carry.Relayed = append(s.carry.Relayed, end)
			return nil
		})
	}
}

// Survey notes the sockets that the stopped actor had closed, and that have yet to send some bytes.
// That is slow, so call it beside other work, and let it return before Leave.
func (s *Set) Survey(netns *os.File) (err error) {
	s.closing, err = network.Unsent(netns)
	return err
}

// Leave takes over the direct connections of an instance whose last cut is committed, and the link of
// its namespace, which it closes. They are forwarded if the actor has moved, and otherwise reset.
func (s *Set) Leave(netns *os.File, moved bool) error {
	s.mu.Lock()
	carry := s.carry
	s.carry = nil
	s.mu.Unlock()
	if err := s.node.forward(s, netns, carry.Direct, moved); err != nil {
		return fmt.Errorf("forward connections: %w", err)
	}
	return nil
}

// End resets the connections of an instance that is gone. Those that were packed for
// a move live on elsewhere, and their peers are not told. Durable replies get a moment to leave.
func (s *Set) End() {
	s.node.forget(s)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.carry != nil {
		s.carry.Close()
		s.carry = nil
	}
	if s.running && s.node.ctx.Err() == nil { // A session that found the instance silent has told its peer to wait.
		go s.node.egress.dismiss(s.id, s.epoch+1)
		s.resetForwardersLocked()
	}
	if s.running && s.durable {
		time.AfterFunc(tunnel.LastReplies, func() { s.reset(tunnel.ErrReset) })
	} else {
		s.reset(tunnel.ErrReset)
	}
	if !s.running && s.node.ctx.Err() == nil {
		for _, c := range s.conns {
			c.close(false)
		}
		clear(s.conns)
	}
}
