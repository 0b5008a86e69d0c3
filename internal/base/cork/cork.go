// Package cork makes TLS connections that hand the kernel many records at once.
// Package tls makes a system call for each 16 KiB, which costs more than encrypting them.
package cork

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
)

// chunk is how much is written at once. Its records take a little more.
const chunk = 256 << 10

// record is the most that TLS puts in one.
const record = 16 << 10

const handshakeTime = 5 * time.Second

var buffers = sync.Pool{New: func() any { return new([chunk + chunk/64]byte) }}

// A DialFunc opens a connection.
type DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// Dialer returns a function, fit for [net/http.Transport.DialTLSContext], that secures what dial opens.
func Dialer(dial DialFunc, conf *tls.Config) DialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		plain, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		conf := conf.Clone()
		if conf.DynamicRecordSizingDisabled = true; conf.ServerName == "" {
			conf.ServerName, _, _ = net.SplitHostPort(addr) // It has been dialled.
		}
		under := &holder{Conn: plain}
		secure := tls.Client(under, conf)
		ctx, cancel := context.WithTimeout(ctx, handshakeTime)
		defer cancel()
		if err := secure.HandshakeContext(ctx); err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Addr: plain.RemoteAddr(), Err: errors.Join(err, plain.Close())}
		}
		pki.Watch(secure, conf.VerifyConnection)
		return conn{secure, under}, nil
	}
}

// A holder is the connection under TLS.
type holder struct {
	net.Conn
	mu   sync.Mutex // A read can make TLS write too.
	held []byte     // nil unless it is corked
}

func (h *holder) Write(p []byte) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.held == nil {
		return h.Conn.Write(p)
	}
	h.held = append(h.held, p...)
	return len(p), nil
}

// A conn takes one writer at a time.
type conn struct {
	net.Conn
	under *holder
}

func (c conn) Write(p []byte) (written int, err error) {
	if len(p) <= record {
		return c.Conn.Write(p)
	}
	buffer := buffers.Get().(*[chunk + chunk/64]byte)
	defer buffers.Put(buffer)
	for h := c.under; written < len(p) && err == nil; {
		h.mu.Lock()
		h.held = buffer[:0]
		h.mu.Unlock()
		n, failure := c.Conn.Write(p[written:min(written+chunk, len(p))])
		h.mu.Lock()
		if err = failure; err == nil {
			_, err = h.Conn.Write(h.held)
		}
		h.held = nil
		h.mu.Unlock()
		if err == nil {
			written += n
		}
	}
	return written, err
}

// Close does not say goodbye, which would wait behind a write that is stuck. HTTP has its own framing.
func (c conn) Close() error { return c.under.Close() }

// ReadFrom spares a body the small buffer of [io.Copy].
func (c conn) ReadFrom(r io.Reader) (int64, error) {
	buffer := buffers.Get().(*[chunk + chunk/64]byte)
	defer buffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c}, struct{ io.Reader }{r}, buffer[:chunk])
}

// Under returns a connection to secure, for one who needs the [tls.Conn] itself. [Writer] then corks that.
func Under(plain net.Conn) net.Conn { return &holder{Conn: plain} }

// NetConn returns the connection that it wraps.
func (h *holder) NetConn() net.Conn { return h.Conn }

// Writer returns one for a connection, which is corked if that lies on one from [Under]. It takes one writer at a time.
func Writer(secure net.Conn) io.Writer {
	for inner := secure; ; {
		if h, ok := inner.(*holder); ok {
			return conn{secure, h}
		}
		outer, ok := inner.(interface{ NetConn() net.Conn })
		if !ok {
			return secure
		}
		inner = outer.NetConn()
	}
}
