package request

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/rpc"
)

// A request that comes after lastDoubt of its call is not repeated for a span that any new connection may have.
const lastDoubt, slowHandshake = 5 * time.Second, 3 * time.Second

// A Start says between which readings of this machine's monotonic clock a call began. Its request may have
// been held up on its way for any time, but was sent after its connection was made.
type Start struct {
	Earliest, Latest time.Time
	// Arrived is when this request did.
	Arrived time.Time
	// Timed says that the caller tells for how long it has been trying, so that a repetition can narrow the span.
	Timed bool
	// Attempt is the number of this request among those of its call, or 0 if the caller does not say.
	Attempt uint64
	// Reconnect ends the caller's connection after the reply.
	Reconnect func()
}

type (
	startKey struct{}
	connKey  struct{}
	// quietSinceKey holds a time before which a connection's next request was not sent.
	quietSinceKey struct{}
)

// StartOf gives one with zero times for work of the controller's own that has no [WithOwnStart].
func StartOf(ctx context.Context) Start {
	start, _ := ctx.Value(startKey{}).(Start)
	if start.Reconnect == nil {
		start.Reconnect = func() {}
	}
	return start
}

// WithOwnStart returns the context for a call that the controller makes of one of its handlers, and that begins now.
func WithOwnStart(ctx context.Context) context.Context {
	now := time.Now()
	return context.WithValue(ctx, startKey{}, Start{Earliest: now, Latest: now, Arrived: now})
}

// NoteConnection is a server's ConnContext. The kernel may have taken a connection long before this process did.
func NoteConnection(ctx context.Context, c net.Conn) context.Context {
	made := time.Now()
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	if raw, err := c.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only on a connection that is closed.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				made = made.Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
			}
		})
	}
	return context.WithValue(context.WithValue(ctx, connKey{}, c), quietSinceKey{}, &made)
}

// Conn returns the connection, below TLS, on which a request has come.
func Conn(ctx context.Context) net.Conn {
	c, _ := ctx.Value(connKey{}).(net.Conn)
	return c
}

// Track gives each request to h its [Start] and its [Binding].
func Track(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		quietSince := r.Context().Value(quietSinceKey{}).(*time.Time)
		waited, timed := rpc.Waited(r)
		now := time.Now()
		began := Start{quietSince.Add(-waited), now.Add(-waited), now, timed, rpc.Attempt(r.Header), setOnce(w, "Connection", "close")}
		ctx := context.WithValue(r.Context(), bindingKey{}, newBinding(w, r))
		h.ServeHTTP(w, r.WithContext(context.WithValue(ctx, startKey{}, began)))
		if r.ProtoMajor == 1 { // Its requests take turns.
			*quietSince = time.Now()
		}
	})
}

// setOnce returns a function that sets a header of the reply, and that a call's goroutines may share.
func setOnce(w http.ResponseWriter, key, value string) func() {
	return sync.OnceFunc(func() { w.Header().Set(key, value) })
}

// Narrow fails a call if its repetition, on a new connection, would tell better when it began.
func (c Start) Narrow() error {
	if !c.Timed || c.Arrived.Sub(c.Latest) > lastDoubt && c.Latest.Sub(c.Earliest) < slowHandshake {
		return nil
	}
	c.Reconnect()
	return rpc.Errorf(connect.CodeUnavailable, "work may have been lost since this connection was made: repeat the call on a new one")
}
