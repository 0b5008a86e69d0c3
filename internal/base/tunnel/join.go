package tunnel

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"
)

// Buffers is a pool of buffers for copying. It implements httputil.BufferPool.
var Buffers buffers

type buffers struct{}

const bufferSize = 32 << 10

var pool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

func (buffers) Get() []byte  { return pool.Get().(*[bufferSize]byte)[:] }
func (buffers) Put(b []byte) { pool.Put((*[bufferSize]byte)(b)) }

// Join copies both ways until both have ended, one fails or ctx ends, and closes a and b. It passes
// on a half close as one, and a failure as a reset. Give it a kernel's connection as a [Socket].
func Join(ctx context.Context, a, b Conn) {
	JoinThrough(ctx, a, b, func() error { return pump(b, a) }, func() error { return pump(a, b) })
}

// JoinThrough is [Join] with a function that carries each direction. That returns nil at the end of what it
// reads, and [ErrUnwritable] if it cannot write.
func JoinThrough(ctx context.Context, a, b Conn, fromA, fromB func() error) {
	abort := func() { Abort(a); Abort(b) }
	defer context.AfterFunc(ctx, abort)()
	results := make(chan error)
	carry := func(from func() error, to Conn) {
		err := from()
		if err == nil && to.CloseWrite() != nil {
			err = ErrUnwritable
		}
		results <- err
	}
	go carry(fromA, b)
	go carry(fromB, a)
	first := <-results
	if errors.Is(first, ErrUnwritable) { // What that side has sent before it failed is still passed on.
		defer time.AfterFunc(brokenFor, abort).Stop()
	} else if first != nil {
		abort()
	}
	// A side that takes no more has failed, unless it has ended its own direction in good order.
	if second := <-results; second != nil && (first != nil || !errors.Is(second, ErrUnwritable)) {
		abort()
	}
	a.Close()
	b.Close()
}

// ErrUnwritable means that the side to which a direction leads has failed.
var ErrUnwritable = errors.New("the connection takes no more")

// pump copies one direction. Its error is ErrUnwritable, or that of a read.
func pump(to, from Conn) error {
	buf := Buffers.Get()
	defer Buffers.Put(buf)
	for {
		n, err := from.Read(buf)
		if n > 0 {
			if _, err := to.Write(buf[:n]); err != nil {
				return ErrUnwritable
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
