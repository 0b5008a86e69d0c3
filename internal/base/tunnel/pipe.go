package tunnel

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"time"
	"weak"

	"github.com/stet-run/stet/internal/base/fair"
)

const (
	// pipeInput is how much a Pipe takes ahead of its reader.
	pipeInput = 64 << 10
	// A Pipe that is closed waits for its peer's end: for closedFor once the peer has passed on its last bytes,
	// and for unflushedFor once the peer only has them, since a reset drops them there.
	closedFor, unflushedFor = time.Minute, 10 * time.Minute
)

// A Pipe is an End in memory, which its user sees as a connection without deadlines.
// Goroutines may share it.
type Pipe struct {
	ctx   context.Context
	reset context.CancelCauseFunc

	// widen, unless it is nil, must agree before out may grow past freeBacklog.
	widen  func() bool
	holder *holder

	mu                sync.Mutex
	changed           chan struct{} // Nil while nobody waits.
	out, in           bytes.Buffer
	kept, delivered   uint64
	outEnded, inEnded bool
	closed, flushed   bool
	// linger is the wait for the peer's end that has begun last.
	linger time.Duration
	// dropped says that it has given up its bytes, so that none may follow, nor an end.
	dropped bool
}

// NewPipe returns a Pipe that is reset when ctx ends.
func NewPipe(ctx context.Context) *Pipe {
	p := &Pipe{}
	p.ctx, p.reset = context.WithCancelCause(ctx)
	self := weak.Make(p) // Its user may read on after a reset, or just forget it.
	size := func() int { return self.Value().trim() }
	if p.holder = enter(ctx, size, func() { self.Value().drop() }); p.holder != nil {
		runtime.AddCleanup(p, (*holder).leave, p.holder)
	}
	return p
}

// trim frees the buffers that are empty, and returns the size of the rest. The pipe may be nil.
func (p *Pipe) trim() (size int) {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed && p.ctx.Err() != nil { // It is garbage.
		return 0
	}
	for _, b := range []*bytes.Buffer{&p.in, &p.out} {
		if b.Len() == 0 {
			*b = bytes.Buffer{}
		}
		size += b.Cap()
	}
	return size
}

// drop resets the pipe, which may be nil, and frees what has arrived too.
func (p *Pipe) drop() {
	if p != nil {
		p.Reset()
		p.change(func() { p.dropped, p.outEnded, p.in, p.out = true, false, bytes.Buffer{}, bytes.Buffer{} })
	}
}

// Context ends when the pipe is reset, with ErrReset as its cause unless its parent has ended.
func (p *Pipe) Context() context.Context { return p.ctx }

// Reset fails the user's calls, except for reading what has arrived.
func (p *Pipe) Reset() { p.reset(ErrReset) }

// when calls try, with mu held, after each change until it reports true.
func (p *Pipe) when(ctx context.Context, try func() bool) error {
	for {
		p.mu.Lock()
		if try() {
			p.mu.Unlock()
			return nil
		}
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		changed := p.changed
		p.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			p.mu.Lock()
			defer p.mu.Unlock()
			if try() {
				return nil
			}
			return context.Cause(ctx)
		}
	}
}

func (p *Pipe) changeLocked() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
	wait := unflushedFor
	if p.flushed {
		wait = closedFor
	}
	if p.closed && p.out.Len() == 0 && p.linger != wait {
		p.linger = wait
		timer := time.AfterFunc(wait, p.Reset)
		context.AfterFunc(p.ctx, func() { timer.Stop() })
	}
}

func (p *Pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.changeLocked()
}

// Read implements net.Conn.
func (p *Pipe) Read(b []byte) (n int, err error) {
	failure := p.when(p.ctx, func() bool {
		switch {
		case p.closed:
			err = net.ErrClosed
		case p.dropped:
			err = ErrReset
		case p.in.Len() > 0:
			n, _ = p.in.Read(b)
			p.changeLocked()
		case p.inEnded:
			err = io.EOF
		default:
			return false
		}
		return true
	})
	if failure != nil {
		return 0, ErrReset
	}
	return n, err
}

// Readable reports whether bytes, or their end, wait to be read.
func (p *Pipe) Readable() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.in.Len() > 0 || p.inEnded
}

// Write implements net.Conn.
func (p *Pipe) Write(b []byte) (n int, err error) {
	p.holder.grows(min(len(b), Window))
	failure := p.when(p.ctx, func() bool {
		if p.outEnded || p.dropped {
			err = net.ErrClosed
			return true
		}
		if room := min(p.windowLocked(len(b)-n)-p.out.Len(), len(b)-n); room > 0 {
			p.out.Write(b[n:][:room])
			n += room
			p.changeLocked()
		}
		return n == len(b)
	})
	if failure != nil || p.ctx.Err() != nil {
		return n, ErrReset
	}
	return n, err
}

// Share has the pipe keep little of what is written, unless it gets one of the places. That lasts until it is reset, as its buffer does.
// Call it before Write.
func (p *Pipe) Share(places *fair.Places, owner fair.Owner) {
	p.widen = func() bool {
		free := places.TryFor(owner)
		if free != nil {
			context.AfterFunc(p.ctx, free)
		}
		return free != nil
	}
}

// windowLocked returns how much out may hold, when so many bytes wait to be added.
func (p *Pipe) windowLocked(waiting int) int {
	if p.widen != nil && (p.out.Len()+waiting <= freeBacklog || !p.widen()) {
		return freeBacklog
	}
	p.widen = nil
	return Window
}

// CloseWrite implements Conn.
func (p *Pipe) CloseWrite() error {
	p.change(p.endLocked)
	return nil
}

// endLocked never gives an orderly end to a pipe that has been reset.
func (p *Pipe) endLocked() { p.outEnded = p.outEnded || p.ctx.Err() == nil }

// Close is like that of TCP: what was written is still sent, and bytes that arrive cause a reset.
func (p *Pipe) Close() error {
	p.change(func() { p.closed = true; p.endLocked() })
	return nil
}

// LocalAddr implements net.Conn.
func (*Pipe) LocalAddr() net.Addr { return new(net.TCPAddr) }

// RemoteAddr implements net.Conn.
func (*Pipe) RemoteAddr() net.Addr { return new(net.TCPAddr) }

// SetDeadline implements net.Conn.
func (*Pipe) SetDeadline(time.Time) error { return errors.ErrUnsupported }

// SetReadDeadline implements net.Conn.
func (*Pipe) SetReadDeadline(time.Time) error { return errors.ErrUnsupported }

// SetWriteDeadline implements net.Conn.
func (*Pipe) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

// Offsets implements End.
func (p *Pipe) Offsets() (kept, delivered uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.kept, p.delivered
}

// Await implements End.
func (p *Pipe) Await(ctx context.Context, offset uint64) (available uint64, err error) {
	err = p.when(ctx, func() bool {
		available = p.kept + uint64(p.out.Len())
		return available > offset || p.outEnded
	})
	if err == nil && available <= offset {
		err = io.EOF
	}
	return available, err
}

// Peek implements End.
func (p *Pipe) Peek(b []byte, offset uint64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if offset < p.kept || p.dropped {
		return 0
	}
	return copy(b, p.out.Bytes()[offset-p.kept:])
}

// Discard implements End.
func (p *Pipe) Discard(offset uint64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if offset > p.kept+uint64(p.out.Len()) {
		return errors.New("the peer has bytes that were never written")
	}
	if offset > p.kept {
		p.out.Next(int(offset - p.kept))
		p.kept = offset
		p.changeLocked()
	}
	return nil
}

// Deliver implements End.
func (p *Pipe) Deliver(ctx context.Context, b []byte) (err error) {
	failure := p.when(ctx, func() bool {
		switch {
		case p.closed || p.dropped:
			err = ErrReset
		case p.in.Len() >= pipeInput:
			return false
		default:
			p.in.Write(b)
			p.delivered += uint64(len(b))
			p.changeLocked()
		}
		return true
	})
	return errors.Join(failure, err)
}

// Finish implements End.
func (p *Pipe) Finish(context.Context) error {
	p.change(func() { p.inEnded = true })
	return nil
}

// Flushed implements End.
func (p *Pipe) Flushed() { p.change(func() { p.flushed = true }) }
