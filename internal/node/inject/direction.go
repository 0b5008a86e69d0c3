package inject

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// recordSize is the most that one record of TLS holds, and the largest frame that every peer in HTTP/2 takes.
const recordSize = 16 << 10

// A wire is the socket under one side's TLS. One goroutine reads it at a time.
type wire struct {
	*tunnel.Socket
	// ended says that a read has met the end of TCP's stream.
	ended bool
	// taken counts the bytes that have been read. Its reader had dealt with passed of them when it last asked for more.
	taken  uint64
	passed atomic.Uint64
}

func (w *wire) Read(p []byte) (int, error) {
	w.passed.Store(w.taken)
	n, err := w.Socket.Read(p)
	w.taken += uint64(n)
	w.ended = errors.Is(err, io.EOF)
	return n, err
}

// SetWriteDeadline does nothing. Package tls would give close_notify 5 s, however slowly its peer reads.
func (*wire) SetWriteDeadline(time.Time) error { return nil }

// A side is the actor's or the server's.
type side struct {
	*tls.Conn
	wire *wire
}

// A direction carries what one side says to the other. What is written to out leaves before a read of in can wait.
type direction struct {
	in  *bufio.Reader
	out *output

	from, to side
	// exhausted says that from has ended between two records.
	exhausted bool
	// body, unless nil, sees what is passed.
	body *lookalike
}

func newDirection(from, to side) *direction {
	d := &direction{from: from, to: to, out: &output{buffer: bufio.NewWriterSize(to, recordSize)}}
	d.in = bufio.NewReaderSize(source{d}, recordSize)
	return d
}

// A source is the reader under a direction's buffer.
type source struct{ *direction }

func (s source) Read(p []byte) (int, error) {
	if err := s.out.Flush(); err != nil {
		return 0, err
	}
	n, err := s.from.Read(p)
	s.exhausted = errors.Is(err, io.EOF)
	return n, err
}

// carry runs a filter, which reads until it fails. If that is for the input's end, carry passes the end on as it came:
// a peer tells a whole message from a cut one by close_notify.
func (d *direction) carry(filter func() error) error {
	if err := filter(); !d.exhausted || !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	if err := d.out.Flush(); err != nil || d.from.wire.ended {
		return err
	}
	if d.to.CloseWrite() != nil {
		return tunnel.ErrUnwritable
	}
	_, err := io.Copy(io.Discard, d.from.wire)
	return err
}

// pass copies so many bytes.
func (d *direction) pass(n int64) error {
	for n > 0 {
		if _, err := d.in.Peek(1); err != nil {
			return err
		}
		p, _ := d.in.Peek(int(min(n, int64(d.in.Buffered())))) // They are in the buffer.
		if d.body != nil {
			d.body.see(p)
		}
		if _, err := d.out.Write(p); err != nil {
			return err
		}
		passed, _ := d.in.Discard(len(p))
		n -= int64(passed)
	}
	return nil
}

// passRest is a filter that changes nothing.
func (d *direction) passRest() error { return d.pass(1<<63 - 1) }

// dropRest is one that passes nothing.
func (d *direction) dropRest() error {
	_, err := d.in.Discard(1<<63 - 1)
	return err
}

// An output is a buffer that both directions may write to, as Stet's own answers come from the other one. Its errors are [tunnel.ErrUnwritable].
type output struct {
	mu     sync.Mutex
	buffer *bufio.Writer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, err := o.buffer.Write(p)
	if err != nil {
		return n, tunnel.ErrUnwritable
	}
	return n, nil
}

func (o *output) Flush() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.buffer.Flush() != nil {
		return tunnel.ErrUnwritable
	}
	return nil
}
