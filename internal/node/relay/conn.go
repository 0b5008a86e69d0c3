package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

const (
	// silence is how long a worker that carries a forwarded connection may go unheard.
	silence = 1500 * time.Millisecond
	// patience is how long a connection waits for a peer that has vanished. That is enough for
	// a worker to restart. One that has said that it will be back, or may fail over, gets longPatience.
	patience, longPatience = 4 * time.Second, 2 * time.Minute
)

// A role says what lies at the other side of a connection's stream.
type role string

const (
	inbound   role = "inbound"   // a gateway, which calls this worker
	outbound  role = "outbound"  // the egress node or worker that forwards it, which this one calls
	forwarded role = "forwarded" // the actor's present worker, which calls this one
	namespace role = "namespace" // nothing: it is the namespace of an instance that has left, whose closed sockets still send
)

// A record is all that is known of a connection, apart from its socket. It is the note of a
// cut, and what a holder keeps for the next worker, so later releases must be able to read it.
type record struct {
	Role   role
	Stream string
	// Epoch is that of the instance at this socket. For a forwarded one it is the last that ran here.
	Actor string
	Epoch uint64
	// Remote is the far end of a connection that is not inbound, and Forwarder the address of the worker that has it.
	Remote    netip.AddrPort `cbor:",omitzero"`
	Forwarder string         `cbor:",omitempty"`
	// Egress says that Forwarder is an egress node, and Port is then the actor's own.
	Egress bool   `cbor:",omitempty"`
	Port   uint16 `cbor:",omitempty"`
	// Kept and Delivered were the stream's offsets when the socket's counters were At.
	Kept, Delivered uint64
	At              counters
	// Answered is how much of an outbound stream the far end had when it last spoke, or less. It is below zero
	// if a direct connection had unsent bytes at its first move, and nil if an earlier release has made the record.
	Answered *int64 `cbor:",omitzero"`
	// Multiplexed says that the actor has offered HTTP/2 on an outbound stream.
	Multiplexed bool `cbor:",omitempty"`
	// Base is where the actor's socket began in the stream. It is nil if an earlier release has made that.
	Base *offsets `cbor:",omitzero"`
	// Vouched is set until the verdict after a failover. It is how far the instance that was last heard had written at its cut.
	Vouched *uint64 `cbor:",omitzero"`
	// Opened is when none of a durable inbound stream's bytes had passed. It is zero once a restore has brought the stream,
	// which must then never be opened again. The gateway hears it before each session.
	Opened tunnel.Instant `cbor:",omitzero"`
	// Receipt is set for a namespace whose actor waits for one. TimedOut is how many of its sockets had when the actor left.
	Receipt  string `cbor:",omitempty"`
	TimedOut uint64 `cbor:",omitempty"`
	// Undone is set in the record of no connection, but of an instance's past.
	Undone []undone `cbor:",omitempty"`
}

type offsets struct{ Input, Output uint64 }

// unjudgedMark comes before the Actor of an encoded record that awaits a verdict. So a release that knows of none resets it.
const unjudgedMark = "?"

func decode(data []byte) (r record, _ error) {
	err := cbor.Unmarshal(data, &r)
	r.Actor = strings.TrimPrefix(r.Actor, unjudgedMark)
	return r, err
}

func (r record) encode() []byte {
	if r.Vouched != nil {
		r.Actor = unjudgedMark + r.Actor
	}
	data, _ := cbor.Marshal(r) // It has only plain fields.
	return data
}

// A conn is one connection.
type conn struct {
	record
	key    string // at the holder
	holder *holder
	socket *socket
	// end is the socket, behind whatever must be asked before its bytes may pass.
	end tunnel.End
	// held, covered and guard are among those, unless they are nil. Only a connection that is covered can outlive a failover.
	held    *durable
	covered *tunnel.Covered
	guard   *guarded
	// atActor has the local and remote address of the actor's socket.
	atActor [2]netip.AddrPort
	// closing is when a cut first found that closed, with bytes on their way. Only cuts use it.
	closing time.Time
	// noted has the cuts that are not known to be committed, and committed the output of the last that is. Set.mu guards them.
	noted     []noting
	committed uint64
	// joined is where the stream stood when it came into its set. Inside says that its socket is in the actor's namespace.
	joined offsets
	inside bool
	// calls takes the connections on which the peer wants to carry on.
	calls chan net.Conn
	// recall ends the session of a connection that this side calls for, so that it calls again.
	recall chan struct{}
	// first, if not nil, is the connection for its first session.
	first net.Conn
	// free, if not nil, gives back its place on the worker.
	free func()

	// durable says that a reset could repeat an effect, so that it has at least longPatience for a silent peer.
	durable bool
	// narrow says that it has come beyond maxRoomy.
	narrow bool
	// mayReturn, if not nil, is asked at the end of each longPatience whether the peer gets as long again.
	// After a durable connection's gateway has hung up, it is asked after each patience.
	mayReturn func(ctx context.Context, hungUp bool) bool
	// passedOver, unless nil, is when its gateway first opened another stream during the present wait.
	passedOver atomic.Pointer[time.Time]
	// answered is the present value of Answered, and answering says that the holder is about to be told it.
	answered  atomic.Int64
	answering atomic.Bool
	// multiplexed is the present value of Multiplexed.
	multiplexed atomic.Bool
	// doomed says that its verdict lets no more output leave.
	doomed atomic.Bool
	// waiting says that it has no session.
	waiting atomic.Bool

	// stop ends serve, which then closes stopped. The conn's owner guards both.
	stop    context.CancelCauseFunc
	stopped chan struct{}
}

// newConn takes over fd, a socket that stands at the record's offsets.
func (n *Node) newConn(r record, fd int) (*conn, error) {
	var err error
	if r.At, err = count(fd); err != nil {
		unix.Close(fd)
		return nil, err
	}
	c, err := n.wrap(r, rand.Text(), fd, 0, 0)
	if err != nil {
		return nil, err
	}
	if r.Role == forwarded {
		err = c.socket.undoOptions()
	} else {
		err = errors.Join(c.socket.fixBuffers(receiveBuffer), c.socket.probe(0))
	}
	if err != nil {
		c.socket.file.Close()
		return nil, err
	}
	n.holder.hold(c.key, r.encode(), fd)
	return c, nil
}

// recoverConn takes over a socket that the last worker has left.
func (n *Node) recoverConn(h held) (*conn, error) {
	r, errRecord := decode(h.message[keySize:])
	taken, written, errCount := since(h.fd, r.At)
	c, err := n.wrap(r, h.key(), h.fd, taken, written)
	if err != nil {
		n.holder.drop(h.key())
		return nil, err
	}
	return c, errors.Join(errRecord, errCount)
}

func (n *Node) wrap(r record, key string, fd int, taken, written uint64) (*conn, error) {
	s, err := newSocket(fd, r.Kept+taken, r.Delivered+written)
	if err != nil {
		return nil, err
	}
	if s.facesActor = r.Role != forwarded; !r.At.over {
		s.origin = new(r.At.Taken - r.Kept)
	}
	c := &conn{record: r, key: key, holder: n.holder, socket: s, calls: make(chan net.Conn), recall: make(chan struct{}, 1)}
	c.answered.Store(*cmp.Or(r.Answered, new(int64(r.Kept+taken))))
	c.multiplexed.Store(r.Multiplexed)
	return c, nil
}

// close lets go of the connection, with a reset unless it has ended in good order.
func (c *conn) close(orderly bool) {
	if !orderly {
		c.socket.reset()
	}
	c.holder.drop(c.key)
	c.socket.file.Close()
	c.socket.closeCopy()
	if c.free != nil {
		c.free()
	}
}

// errHalted ends a session whose worker may not be heard for now.
var errHalted = fmt.Errorf("%w: its worker has no lease", tunnel.ErrPaused)

// errAbandoned is the end of a connection whose peer has not come back.
var errAbandoned = errors.New("the other node was not heard any more")

// A dialer calls a connection's peer. Last is why the session before ended, if there was one.
type dialer func(ctx context.Context, last error) (net.Conn, error)

// start serves the connection until it ends or is stopped, and then calls done with the reason.
// Dial is nil if it is the peer that calls.
func (c *conn) start(ctx context.Context, wait time.Duration, dial dialer, done func(error)) {
	if c.Role == forwarded {
		ctx = tunnel.WithAnswers(ctx, tunnel.Answers{Holds: c.socket.holds})
	}
	ctx, stop := context.WithCancelCause(ctx)
	stopped := make(chan struct{})
	c.stop, c.stopped = stop, stopped
	go func() {
		defer close(stopped)
		defer stop(nil)
		done(c.serve(ctx, wait, dial))
	}()
}

func (c *conn) serve(ctx context.Context, wait time.Duration, dial dialer) (err error) {
	next := c.first
	for c.first = nil; ; {
		if next == nil {
			if next, err = c.awaitPeer(ctx, wait, dial, err); err != nil {
				return err
			}
		}
		switch next, err = c.run(ctx, next); {
		case err == nil || errors.Is(err, tunnel.ErrReset) || ctx.Err() != nil:
			if next != nil {
				tunnel.Abort(next)
			}
			if err == nil || errors.Is(err, tunnel.ErrReset) {
				return err
			}
			return context.Cause(ctx)
		case errors.Is(err, tunnel.ErrPaused), c.awaitsHeirs():
			wait = longPatience
		default:
			wait = patience
		}
	}
}

// awaitsHeirs reports whether the connection may outlive a peer that has died.
func (c *conn) awaitsHeirs() bool {
	a, ok := c.end.(*tunnel.Anchor)
	return ok && a.Mode() != tunnel.Plain
}

func (c *conn) isStopped() bool {
	select {
	case <-c.stopped:
		return true
	default:
		return false
	}
}

func (c *conn) awaitPeer(ctx context.Context, wait time.Duration, dial dialer, last error) (net.Conn, error) {
	// A gateway never calls for a stream whose opening it has given up, and the reset of an empty one repeats nothing.
	kept, delivered := c.socket.Offsets()
	durable := c.durable && (c.Opened == tunnel.Instant{} || kept+delivered > 0 || errors.Is(last, unix.ETIMEDOUT) || errors.Is(last, unix.EHOSTUNREACH))
	doubted := durable && c.Role == inbound && hungUp(last) // Its gateway has crashed, or has stopped hearing this worker.
	if durable && !doubted {
		wait = longPatience
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.passedOver.Store(nil)
	go func() {
		for timers.Sleep(ctx, wait) == nil && c.mayReturn != nil && (wait == longPatience || doubted) && c.mayReturn(ctx, doubted) {
		}
		cancel(errAbandoned)
	}()
	c.waiting.Store(true)
	defer c.waiting.Store(false)
	if dial != nil {
		return dial(ctx, last)
	}
	select {
	case transport := <-c.calls:
		return transport, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// hungUp reports whether a session's error says that the peer's host has closed or reset its transport.
func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE)
}

// run has one session, until that fails or the peer calls anew.
func (c *conn) run(ctx context.Context, transport net.Conn) (next net.Conn, err error) {
	limit := silence
	if c.Role == inbound { // A gateway hears of a worker's death from the controllers, and its own resets the transport.
		limit = 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- tunnel.Run(ctx, c.end, transport, limit) }()
	select {
	case next = <-c.calls:
		cancel()
		return next, <-result
	case <-c.recall:
		cancel()
		return nil, <-result
	case err := <-result:
		return nil, err
	}
}

// answer gives the connection to a peer that has called. Stopped is the conn's at the time of the call.
func (c *conn) answer(stopped <-chan struct{}, accept tunnel.Accepter) error {
	transport, err := accept()
	if err != nil {
		return err
	}
	select {
	case c.calls <- transport:
	case <-stopped:
		tunnel.Abort(transport)
	}
	return nil
}
