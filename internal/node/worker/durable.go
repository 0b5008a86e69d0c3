package worker

import (
	"bytes"
	"context"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/actor"
)

const (
	// maxHold is how long a reply waits for its checkpoint before the connection is reset.
	maxHold = 2 * time.Minute
	// A tunnel reads ahead up to maxPieces. All but one count against the sharedPieces of its instance.
	maxPieces, sharedPieces = 512, 1024
)

// A piece is the outcome of one read from an actor.
type piece struct {
	data []byte
	err  error
	at   actor.Moment
	// slot is the channel in which it takes up room.
	slot chan struct{}
}

// A durableConn is a connection to an actor that yields nothing, not even its
// end, that a failover could take back. It reads ahead, so that one checkpoint covers much.
type durableConn struct {
	*actorConn
	ctx    context.Context
	pieces chan *piece
	// next is saved, and not yet read to its end.
	next piece
}

// joinDurably is tunnel.Join for an actor with durable replies.
func joinDurably(gateway tunnel.Conn, conn *actorConn) {
	r := conn.running
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.ctx))
	defer cancel()
	defer context.AfterFunc(r.ctx, func() { time.AfterFunc(tunnel.LastReplies, cancel) })()
	c := &durableConn{actorConn: conn, ctx: ctx, pieces: make(chan *piece, maxPieces-1)}
	go c.readAhead()
	tunnel.Join(ctx, gateway, c)
	cancel()
	for p := range c.pieces {
		<-p.slot
	}
}

func (c *durableConn) readAhead() {
	defer close(c.pieces)
	buf := tunnel.Buffers.Get()
	defer tunnel.Buffers.Put(buf)
	for own := make(chan struct{}, 1); ; {
		n, err := c.actorConn.Read(buf)
		p := &piece{data: bytes.Clone(buf[:n]), err: err, at: c.running.Now(), slot: own}
		select {
		case own <- struct{}{}:
		case c.running.pieces <- struct{}{}:
			p.slot = c.running.pieces
		case <-c.ctx.Done():
			return
		}
		if c.pieces <- p; err != nil {
			return
		}
	}
}

func (c *durableConn) Read(b []byte) (int, error) {
	for len(c.next.data) == 0 {
		if c.next.err != nil {
			return 0, c.next.err
		}
		p, ok := <-c.pieces
		if !ok {
			return 0, errGone
		}
		<-p.slot
		ctx, cancel := context.WithTimeout(c.ctx, maxHold)
		err := c.running.Save(ctx, p.at)
		cancel()
		if c.next = *p; err != nil {
			c.next = piece{err: errGone}
		}
	}
	n := copy(b, c.next.data)
	c.next.data = c.next.data[n:]
	return n, nil
}
