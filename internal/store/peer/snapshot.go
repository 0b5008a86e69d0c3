package peer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// SnapshotPath is where a node serves [Mesh.ReceiveSnapshot]. The body of a call is a batch
// of one message, a frame for each piece, and one for an empty piece.
const SnapshotPath = "/peer/snapshot"

// pieceTime is how long a node may take over one piece, or to answer after the last.
const pieceTime = time.Minute

// pieces passes the parts of a snapshot's data to emit.
type pieces = func(emit func(piece []byte) error) error

// Deliver sends a snapshot in a call of its own.
func (m *Mesh) Deliver(ctx context.Context, group int, message *raftpb.Message, data pieces) error {
	node := roster.NodeOf(message.GetTo())
	ctx, cancel := m.Watch(ctx, node)
	defer cancel()
	head := batch{Stamp: m.cfg.Stamp(), Envelopes: []envelope{outgoing{group, message}.seal()}}
	l := m.link(node)
	if l == nil {
		return catalog.ErrUnavailable
	}
	body, w := io.Pipe()
	req, err := newRequest(ctx, l.to.Addr, SnapshotPath, body)
	if err != nil {
		return err
	}
	deadline := time.AfterFunc(pieceTime, cancel)
	defer deadline.Stop()
	write := func(v any) error {
		_, err := w.Write(frame(v))
		deadline.Reset(pieceTime)
		return err
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		err := write(head)
		if err == nil {
			err = data(func(piece []byte) error { return write(piece) })
		}
		if err == nil {
			err = write([]byte{})
		}
		w.CloseWithError(err)
	}()
	answer, err := m.send(l, req, m.alone)
	body.Close()
	<-written
	if err != nil {
		return err
	}
	return answer.Close()
}

// ReceiveSnapshot returns the handler, for use behind [Mesh.Guard], that passes snapshots to install.
func (m *Mesh) ReceiveSnapshot(install func(group int, message *raftpb.Message, data pieces) error) http.Handler {
	return Stream(func(r *http.Request, b batch, _ io.Writer) error {
		data := func(emit func([]byte) error) error {
			for {
				var piece []byte
				if err := readFrame(r.Body, &piece); err != nil || len(piece) == 0 {
					return err
				}
				if err := emit(piece); err != nil {
					return err
				}
			}
		}
		from, err := callerOf(r)
		if err != nil {
			return err
		}
		result := errors.New("this node has yet to hear from the caller")
		err = m.unpack(r.Context(), from, b, func(group int, message *raftpb.Message) { result = install(group, message, data) })
		return errors.Join(err, result)
	})
}
