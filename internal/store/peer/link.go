package peer

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/store/roster"
)

// RaftPath is where a node serves [Mesh.Receive].
const RaftPath = "/peer/raft"

const (
	outboxSize   = 4096
	batchBytes   = 2 << 20
	batchTimeout = 2 * time.Second
)

// A link is the way to one node. Messages of all groups share its calls, one at a time.
type link struct {
	to     roster.Member
	stop   context.CancelFunc
	tried  chan struct{} // closed after the first ping
	outbox chan outgoing

	mu   sync.Mutex
	seen liveness
}

type liveness struct {
	heard time.Time
	since time.Time // when the last silence ended; zero until the node has accepted this run
}

func (s liveness) alive() bool { return !s.since.IsZero() && time.Since(s.heard) < silence }

type outgoing struct {
	group   int
	message *raftpb.Message
}

type envelope struct {
	_       struct{} `cbor:",toarray"`
	Group   int
	Message []byte
}

func (o outgoing) seal() envelope {
	data, err := proto.Marshal(o.message)
	if err != nil {
		panic(err) // a message has no required fields or strings
	}
	return envelope{Group: o.group, Message: data}
}

func (l *link) state() liveness {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seen
}

func (l *link) answered() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if !l.seen.alive() {
		l.seen.since = now
	}
	l.seen.heard = now
}

func (m *Mesh) open(to roster.Member) *link {
	ctx, stop := context.WithCancel(m.ctx)
	l := &link{
		to: to, stop: stop, tried: make(chan struct{}),
		outbox: make(chan outgoing, outboxSize), seen: liveness{heard: time.Now()},
	}
	ping := func() {
		ctx, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		m.cfg.Ping(ctx, to.ID)
	}
	m.wg.Go(func() {
		ping()
		close(l.tried)
		for Sleep(ctx, pingEvery) {
			ping()
		}
	})
	m.wg.Go(func() { m.pump(ctx, l) })
	return l
}

func (m *Mesh) pump(ctx context.Context, l *link) {
	for {
		var batch []envelope
		select {
		case <-ctx.Done():
			return
		case o := <-l.outbox:
			batch = append(batch, o.seal())
		}
		runtime.Gosched() // let the sender finish its burst
		for size := 0; size < batchBytes && len(l.outbox) > 0; size += len(batch[len(batch)-1].Message) {
			batch = append(batch, (<-l.outbox).seal())
		}
		call, cancel := context.WithTimeout(ctx, batchTimeout)
		_ = m.Call(call, l.to.ID, RaftPath, batch, nil, nil) // Raft sends again what is lost
		cancel()
	}
}

// Send queues a Raft message, or drops it if its node is far behind or has long been silent.
func (m *Mesh) Send(group int, message *raftpb.Message) {
	l := m.link(roster.NodeOf(message.GetTo()))
	if l == nil {
		return
	}
	if s := l.state(); s.since.IsZero() || time.Since(s.heard) > batchTimeout {
		return
	}
	select {
	case l.outbox <- outgoing{group, message}:
	default:
	}
}

// Deliver sends a Raft message of any size in a call of its own.
func (m *Mesh) Deliver(ctx context.Context, group int, message *raftpb.Message) error {
	node := roster.NodeOf(message.GetTo())
	ctx, cancel := m.Watch(ctx, node)
	defer cancel()
	return m.Call(ctx, node, RaftPath, []envelope{outgoing{group, message}.seal()}, nil, nil)
}

// Receive returns the handler that passes Raft messages to step. It drops those of a node
// that has not accepted a call of this run, since that node may know the disk to be old.
func (m *Mesh) Receive(step func(group int, message *raftpb.Message)) http.Handler {
	return Handle(func(_ context.Context, batch []envelope) (struct{}, error) {
		for _, e := range batch {
			message := &raftpb.Message{}
			if err := proto.Unmarshal(e.Message, message); err != nil {
				return struct{}{}, err
			}
			if l := m.link(roster.NodeOf(message.GetFrom())); l != nil && !l.state().since.IsZero() {
				step(e.Group, message)
			}
		}
		return struct{}{}, nil
	})
}
