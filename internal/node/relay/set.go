package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/save"
)

// ErrLater means that a stream cannot be carried on here at present.
var ErrLater = errors.New("the connection is on its way")

// An Actor is the instance that a Set belongs to.
type Actor interface {
	Tenant() string
	NetNS() (*os.File, error)
	// Heard reports whether the instance may act and be heard at this instant.
	Heard() bool
	// AwaitPause, Moment and SaveMoment are those of package actor.
	AwaitPause(ctx context.Context)
	Moment() uint64
	SaveMoment(ctx context.Context, moment uint64) error
	// AwaitSaved raises saved, before which every moment is committed, as soon as it can.
	AwaitSaved(ctx context.Context, saved *uint64) error
	// Strand is that of package actor.
	Strand(remote netip.AddrPort)
	// Protector returns nil if the actor is cut only as its user has asked.
	Protector() save.Protector
}

// A Set is the relayed connections of one instance. Goroutines may share it.
type Set struct {
	node  *Node
	id    string
	epoch uint64
	actor Actor
	owner fair.Owner
	hold  Hold
	// ctx ends, with tunnel.ErrReset as its cause, when the connections must.
	ctx   context.Context
	reset context.CancelCauseFunc

	// heirless says that it began with no connection but those that await a verdict, and inherits that it had such.
	heirless, inherits bool
	past               past
	adopting           singleflight.Group
	following          sync.Once
	budgets            holdBudgets
	// asking says that a commit is being taken for an anchor.
	asking atomic.Bool
	// unsaved, unless nil, names a durable connection that the last cut has had to leave out.
	unsaved atomic.Pointer[string]
	// handshakes has a channel that is closed once a connection is completed, by the addresses of the actor's socket.
	handshakes sync.Map
	// joining is held for reading while a connection of the actor's is completed.
	joining sync.RWMutex

	// left says that the node has its direct connections. Node.mu guards it.
	left bool
	// closing and timedOut are set by Survey.
	closing  []netip.AddrPort
	timedOut uint64

	mu      sync.Mutex
	conns   map[string]*conn
	widened map[*conn]bool
	// narrow counts the connections that are.
	narrow int
	// traffic is that of the connections which have ended.
	traffic offsets
	// ended has the streams that egress nodes keep until the next commit.
	ended   []ending
	running bool
	carry   *sockets.Carry
}

// A Hold says which of an actor's bytes wait until no failover can take them back.
type Hold int

const (
	// HoldNone promises that of none. Those for egress nodes may still wait for a short time, as [guarded] says.
	HoldNone Hold = iota
	// HoldReplies holds those for gateways.
	HoldReplies
	// HoldAll holds those for egress nodes too. Cuts save them, and anchors retain all input, so that every connection outlives a failover.
	HoldAll
)

// NewSet returns the set of an instance, with the sockets that its restore has brought and those
// that the last worker has left. They stand still until Start.
func (n *Node) NewSet(id string, epoch uint64, actor Actor, hold Hold, arrived []sockets.End) *Set {
	s := &Set{
		node: n, id: id, epoch: epoch, actor: actor, hold: hold, owner: fair.Owner{Tenant: actor.Tenant(), Name: id},
		conns: map[string]*conn{}, widened: map[*conn]bool{}, heirless: true,
	}
	s.ctx, s.reset = context.WithCancelCause(tunnel.WithBacklogs(n.ctx, n.backlogs, s.owner))
	for _, c := range n.claim(s) {
		s.addLocked(c)
	}
	for _, e := range arrived {
		s.arrive(e)
	}
	for _, c := range s.conns {
		s.heirless, s.inherits = s.heirless && c.Vouched != nil, s.inherits || c.Vouched != nil
	}
	return s
}

func (s *Set) arrive(e sockets.End) {
	if e.FD < 0 {
		s.inherit(e.Note)
		return
	}
	r, err := decode(e.Note)
	if err != nil || r.Actor != s.id {
		_ = sockets.Reset(e.FD) // One that has ended needs no reset.
		unix.Close(e.FD)
		return
	}
	stale := r.Epoch != s.epoch && r.Vouched == nil // The cut was for another instance.
	r.Epoch, r.Base = s.epoch, &offsets{Input: r.Delivered - e.Unread, Output: r.Kept}
	r.Opened = tunnel.Instant{}
	c, err := s.node.newConn(r, e.FD)
	if err != nil {
		slog.Error("a connection is lost in a restore", "actor", s.id, "error", err)
		return
	}
	if stale {
		c.locate()
		s.strand(c)
		c.close(false)
		return
	}
	if s.addLocked(c); c.held != nil { // The generation that has brought those is committed before any can pass.
		c.held.saved.available = min(c.socket.received(), *cmp.Or(r.Vouched, new(uint64(math.MaxUint64))))
	} else if c.guard != nil {
		c.guard.released = c.socket.received()
	}
}

func (s *Set) addLocked(c *conn) {
	s.conns[c.Stream], c.free = c, s.node.places.Take(s.owner)
	c.joined.Output, c.joined.Input = c.socket.Offsets()
	c.inside = c.Role == inbound || c.socket.local() == c.Remote
	g := gated{c.socket, s.actor.Heard, s.actor.AwaitPause}
	if c.end = g; s.hold == HoldAll || s.hold == HoldReplies && c.Role == inbound {
		c.held = &durable{
			gated: g, actor: s.actor, retained: c.Role == inbound && !s.once(c), limit: maxHold, buffer: receiveBuffer,
			widen: func() { s.widen(c) }, committed: func(saved uint64) uint64 { return s.committedOutput(c, saved) },
		}
		if c.end = c.held; s.hold == HoldAll {
			c.held.limit = timers.Never
			s.holdBackLocked(c)
		}
	}
	mode := tunnel.Plain
	if c.locate(); c.Egress {
		mode = tunnel.Retained
	}
	if c.Base == nil || c.Role == outbound && !c.Egress {
		return
	}
	if s.hold == HoldAll {
		mode, c.durable = tunnel.Durable, true
		c.mayReturn = func(ctx context.Context, hungUp bool) bool {
			return !s.actor.Heard() || c.Egress && s.node.egress.has(c.Forwarder) || !c.Egress && s.node.gatewayMayReturn(ctx, c, hungUp)
		}
	}
	if p := s.actor.Protector(); p != nil && c.Egress && s.hold != HoldAll {
		c.guard = &guarded{gated: g, actor: p, budgets: &s.budgets, far: s.budgets.of(c.Remote), multiplexed: &c.multiplexed, held: s.node.config.Held}
		c.guard.release(holdView{now: time.Now(), written: c.joined.Output, input: c.joined.Input})
		c.end = c.guard
	}
	c.covered = tunnel.NewCovered(c.end, mode, s.askForCommit)
	c.end = c.covered
	s.following.Do(func() { go s.followCommits() })
}

// locate sets atActor.
func (c *conn) locate() {
	if c.atActor = c.socket.atPeer(); c.Egress {
		c.atActor = [2]netip.AddrPort{netip.AddrPortFrom(network.Address, c.Port), c.Remote}
	}
}

func (s *Set) widen(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := wideBuffer
	if s.hold == HoldAll {
		size = savedBuffer
	}
	if !s.widened[c] && len(s.widened) < maxWide {
		s.widened[c] = c.socket.fixBuffers(size) == nil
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
	judges := s.unjudged()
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
		go s.node.egress.dismiss(s.id, s.epoch, judges)
	}
	for _, c := range s.conns {
		switch {
		case c.Role != inbound:
			s.startLocked(c, patience)
		case c.Vouched != nil: // Its gateway may have died with the last worker.
			s.startLocked(c, hostSilence)
		default:
			s.startLocked(c, longPatience) // Its gateway may have yet to hear of the move.
		}
	}
}

func (s *Set) startLocked(c *conn, wait time.Duration) {
	var dial dialer
	lasting := s.ctx
	if c.Role == outbound {
		lasting = tunnel.WithAnswers(lasting, tunnel.Answers{Answered: func(offset uint64) { s.noteAnswer(c, offset) }})
		dial = func(ctx context.Context, last error) (net.Conn, error) {
			transport, err := s.callForwarder(ctx, c, last)
			// A far end's own reset comes within a session.
			if s.ctx.Err() == nil && (errors.Is(err, errAbandoned) || errors.Is(err, tunnel.ErrReset)) {
				s.strand(c)
			}
			return transport, err
		}
	}
	c.start(lasting, wait, dial, func(err error) {
		if errors.Is(err, tunnel.ErrPaused) && !c.socket.isBroken() {
			return
		}
		if (c.doomed.Load() || errors.Is(err, tunnel.ErrDropped)) && s.ctx.Err() == nil {
			s.strand(c)
		}
		if errors.Is(err, errAbandoned) && c.Role == outbound {
			slog.Warn("reset a connection whose forwarder is gone", "actor", s.id, "remote", c.Remote, "forwarder", c.Forwarder)
		}
		if s.remove(c, err == nil); errors.Is(err, errAbandoned) && c.Egress { // If the node wakes, it must not wait for a failover.
			s.forget(c.Forwarder, c.Stream)
		}
		if errors.Is(err, errAbandoned) && c.Egress && s.actor.Heard() {
			go s.node.loseEgress(c)
		}
	})
}

func (s *Set) remove(c *conn, orderly bool) {
	s.mu.Lock()
	if s.conns[c.Stream] == c {
		delete(s.conns, c.Stream)
		s.letGoLocked(c)
		s.traffic.count(c, orderly)
	}
	delete(s.widened, c)
	if c.Egress && c.covered != nil && len(s.ended) < 2*maxOutbound {
		s.ended = append(s.ended, ending{c.Forwarder, c.Stream, s.actor.Moment() + 1}) // A cut under way may still have it.
	}
	s.mu.Unlock()
	if c.close(orderly); c.Egress && c.durable { // The node keeps an ended stream until a commit, and cannot stop meanwhile.
		ended := s.actor.Moment()
		time.AfterFunc(patience, func() { _ = s.actor.SaveMoment(s.ctx, ended) }) // It fails only as the instance ends.
	}
}

// Reserve holds a place for a connection that is being made, until free is called.
// That is nil if the instance has its share of the worker's descriptors.
func (s *Set) Reserve() (free func()) { return s.node.places.TryFor(s.owner) }

// Open takes over a new connection to the actor, and joins it to the gateway that has asked for it.
// It first calls opened with the record's Opened.
func (s *Set) Open(stream string, toActor net.Conn, opened func(tunnel.Instant), accept tunnel.Accepter) error {
	fd, err := release(toActor)
	if err != nil {
		return err
	}
	c, err := s.node.newConn(record{Role: inbound, Stream: stream, Actor: s.id, Epoch: s.epoch, Base: &offsets{}}, fd)
	if err != nil {
		return err
	}
	ambiguous := s.hasDurableAt(c.socket.atPeer())
	s.mu.Lock()
	if !s.running || s.conns[stream] != nil || ambiguous {
		s.mu.Unlock()
		c.close(false)
		return ErrLater
	}
	s.addLocked(c)
	if s.hold == HoldAll { // Any later cut finds it in the set.
		s.passOverLocked(tunnel.GatewayOf(stream))
		c.Opened = s.now()
		c.holder.update(c.key, c.encode())
	}
	opened(c.Opened)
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
	s.carry = &sockets.Carry{Note: func(remote netip.AddrPort, unsent int) []byte {
		return record{
			Role: outbound, Stream: rand.Text(), Actor: s.id, Epoch: s.epoch + 1, Remote: remote, Forwarder: s.node.config.Address,
			Answered: new(-int64(unsent)),
		}.encode()
	}}
	if name := s.node.config.Receipt; name != nil {
		s.carry.Receipt = name(s.id, s.epoch)
	}
	return s.carry
}

// endsWithCut reports whether a last cut is under way that does not take the connections along.
func (s *Set) endsWithCut() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.carry != nil && s.running
}

// Pack stops the relayed connections, and adds them to the Carry. Call it just before a last cut that they are to outlive.
func (s *Set) Pack() {
	s.pause()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		r := c.recordLocked()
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
	if s.closing, err = network.Unsent(netns); err == nil {
		s.timedOut, err = network.TimedOut(netns)
	}
	return err
}

// Leave takes over the direct connections of an instance whose last cut is committed, and the link of
// its namespace, which it closes. They are forwarded if the actor has moved, and otherwise reset.
func (s *Set) Leave(netns *os.File, moved bool) error {
	s.mu.Lock()
	carry := s.carry
	s.carry = nil
	s.mu.Unlock()
	if err := s.node.forward(s, netns, carry, moved); err != nil {
		return fmt.Errorf("forward connections: %w", err)
	}
	return nil
}

// End lets go of the connections of an instance that is gone. With heirs, a failover may follow, for which their anchors wait.
// Otherwise they are reset, except that those which were packed for a move live on elsewhere. Durable bytes get a moment to leave.
func (s *Set) End(heirs bool) {
	s.node.forget(s)
	s.mu.Lock()
	if s.running && s.node.ctx.Err() == nil {
		if s.resetForwardersLocked(); heirs {
			go s.dismissIfGone()
		}
	}
	s.mu.Unlock()
	if heirs {
		s.pause()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.carry != nil {
		s.carry.Close()
		s.carry = nil
	}
	if s.node.ctx.Err() == nil {
		s.past.release(s.node.holder)
	}
	running := s.running
	end := func() {
		if s.reset(tunnel.ErrReset); running && s.node.ctx.Err() == nil { // A session that found the instance silent has told its peer to wait.
			go s.node.egress.dismiss(s.id, s.epoch+1, nil)
		}
	}
	if running && s.hold != HoldNone {
		time.AfterFunc(tunnel.LastReplies, end)
	} else {
		end()
	}
	if !running && s.node.ctx.Err() == nil {
		for _, c := range s.conns {
			c.close(false)
		}
		clear(s.conns)
	}
}
