package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/roster"
)

// RaftPath is where a node serves [Mesh.Receive]. The body of a call is any number of batches.
const RaftPath = "/peer/raft"

const (
	outboxSize = 4096
	batchBytes = 1 << 20
	// Messages of all groups to a node share one call, which is renewed after streamLife.
	// So a connection that hangs while others to that node work is noticed too.
	streamLife = 3 * time.Second
	// giveUpAfter is how long a node may be silent and still be sent messages.
	giveUpAfter = 2 * time.Second
)

type outgoing struct {
	group   int
	message *raftpb.Message
}

type envelope struct {
	_       struct{} `cbor:",toarray"`
	Group   int
	Message []byte
}

type batch struct {
	_         struct{} `cbor:",toarray"`
	Stamp     uint64   // read after the messages were made, so it covers any promise in them
	Envelopes []envelope
}

func (o outgoing) seal() envelope {
	data, err := proto.Marshal(o.message)
	if err != nil {
		panic(err) // a message has no required fields or strings
	}
	return envelope{Group: o.group, Message: data}
}

// Send queues a Raft message, or drops it if its node is far behind or has long been silent.
func (m *Mesh) Send(group int, message *raftpb.Message) {
	l := m.link(roster.NodeOf(message.GetTo()))
	if l == nil {
		return
	}
	if s := l.state(); !s.vouched() || m.silent(s) > giveUpAfter {
		return
	}
	select {
	case l.outbox <- outgoing{group, message}:
	default:
	}
}

// pump empties a link's outbox. Raft sends again whatever is lost.
func (m *Mesh) pump(ctx context.Context, l *link) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-l.outbox:
			if m.stream(ctx, l, first) != nil {
				_ = timers.Sleep(ctx, 20*time.Millisecond) // The loop notices the end.
			}
		}
	}
}

func (m *Mesh) stream(ctx context.Context, l *link, first outgoing) error {
	ctx, unwatch := m.watch(ctx, l.to.ID, giveUpAfter) // Late pings alone must not cost the heartbeats their connection.
	defer unwatch()
	ctx, cancel := context.WithTimeout(ctx, streamLife+giveUpAfter+m.excused())
	defer cancel()
	life, end := context.WithTimeout(ctx, streamLife)
	defer end()
	body := &feed{ctx: life, outbox: l.outbox, stamp: m.cfg.Stamp}
	body.fill(first)
	req, err := newRequest(ctx, l.to.Addr, RaftPath, body)
	if err != nil {
		return err
	}
	answer, err := m.send(l, req, m.alone)
	if err != nil {
		return err
	}
	return answer.Close()
}

// A feed is the body of a stream: batches of whatever is in the outbox, until ctx ends.
type feed struct {
	ctx    context.Context
	outbox <-chan outgoing
	stamp  func() uint64
	rest   bytes.Reader
}

func (f *feed) Read(p []byte) (int, error) {
	if f.rest.Len() == 0 {
		select {
		case <-f.ctx.Done():
			return 0, io.EOF
		case o := <-f.outbox:
			runtime.Gosched() // a tick sends a message for each group: let it finish
			f.fill(o)
		}
	}
	return f.rest.Read(p)
}

func (f *feed) fill(next outgoing) {
	var b batch
	for size, more := 0, true; more; {
		e := next.seal()
		b.Envelopes = append(b.Envelopes, e)
		if size += len(e.Message); size >= batchBytes {
			break
		}
		select {
		case next = <-f.outbox:
		default:
			more = false
		}
	}
	b.Stamp = f.stamp()
	f.rest.Reset(frame(b))
}

// Receive returns the handler, for use behind [Mesh.Guard], that passes Raft messages to step.
func (m *Mesh) Receive(step func(group int, message *raftpb.Message)) http.Handler {
	return Stream(func(r *http.Request, b batch, _ io.Writer) error {
		from, err := callerOf(r)
		for err == nil {
			if err := m.unpack(r.Context(), from, b, step); err != nil {
				return err
			}
			b = batch{}
			err = readFrame(r.Body, &b)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
}

// unpack drops the messages of a node that has not accepted a call of this run, since that node may know the disk to be old.
func (m *Mesh) unpack(ctx context.Context, from caller, b batch, step func(group int, message *raftpb.Message)) error {
	if from.Stamp = b.Stamp; !m.cfg.Witness.Vouch(from.node, from.began, from.Sighting) {
		return errors.New("a later run of the caller has been seen")
	}
	if l := m.link(from.node); l == nil || !l.state().vouched() {
		return nil
	}
	// No promise of a run counts here while a crash could make this node vouch for a copy from before that run.
	if b.Stamp > from.began && !m.cfg.Witness.await(ctx, from.node, from.began, giveUpAfter) {
		return errors.New("the sighting of the caller is not saved yet")
	}
	for _, e := range b.Envelopes {
		message := &raftpb.Message{}
		if err := proto.Unmarshal(e.Message, message); err != nil {
			return err
		}
		step(e.Group, message)
	}
	return nil
}
