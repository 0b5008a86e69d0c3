package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// A client that has left and one that has only shut down its sending side both send a FIN, and the server takes both for gone.
// But the first answers any byte with a reset. The first byte of a reply is always the same, so that one is sent early.

// A clientSocket is a connection that can send the first byte of its next write ahead. Goroutines may share it.
type clientSocket struct {
	*tunnel.Socket
	// frames is set once it is known to carry HTTP/2, and cleartext if that is without TLS.
	frames    atomic.Pointer[frameWriter]
	begin     sync.Once
	cleartext *frameWriter
	// lingers, if set, reports whether it has taken over the closing.
	lingers func() bool

	mu sync.Mutex
	// unanswered says that nothing has been written since the request, and ahead that the next byte has been.
	unanswered, ahead bool
}

func socketOf(client net.Conn) *clientSocket {
	if secure, ok := client.(*tls.Conn); ok {
		client = secure.NetConn()
	}
	return client.(*clientSocket)
}

func (s *clientSocket) Write(p []byte) (int, error) {
	s.begin.Do(func() {
		if len(p) > 0 && p[0] == 0 { // Neither HTTP/1 nor TLS begins so.
			s.cleartext = s.followFrames(s.Socket)
		}
	})
	if s.cleartext != nil {
		return s.cleartext.Write(p)
	}
	s.mu.Lock()
	skipped := 0
	if s.unanswered = false; s.ahead && len(p) > 0 {
		s.ahead, skipped = false, 1
	}
	s.mu.Unlock()
	n, err := s.Socket.Write(p[skipped:])
	return skipped + n, err
}

func (s *clientSocket) Close() error {
	if s.lingers != nil && s.lingers() {
		return nil
	}
	return s.Socket.Close()
}

// sendAhead reports false if the reply has begun.
func (s *clientSocket) sendAhead(first byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unanswered && !s.ahead {
		n, _ := s.Socket.Write([]byte{first}) // A failure shows in the socket's state.
		s.ahead = n > 0
	}
	return s.unanswered
}

func (s *clientSocket) isOpen() (open bool) {
	if raw, err := s.NetConn().(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails if the socket is closed.
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
			open = err == nil && info.State != unix.BPF_TCP_CLOSE
		})
	}
	return open
}

// watchClient returns contexts that replace the request's own until stop is called. Present ends when the client has left.
// Certain ends if the client ends its bytes during the reply, when only the reply's next byte can tell whether it has left.
func (g *gateway) watchClient(r *http.Request) (present, certain context.Context, stop func()) {
	if r.ProtoMajor != 1 {
		return r.Context(), context.Background(), func() {}
	}
	const applicationData = 23 // the type of a TLS record
	s, first := socketOf(clientOf(r).conn), byte('H')
	if r.TLS != nil {
		first = applicationData
	}
	s.mu.Lock()
	s.unanswered = true
	s.mu.Unlock()
	present, left := context.WithCancel(context.WithoutCancel(r.Context()))
	certain, doubt := context.WithCancel(context.Background())
	unwatch := context.AfterFunc(r.Context(), func() {
		defer left()
		if g.ctx.Err() == nil && !s.sendAhead(first) {
			doubt()
		}
		for began := time.Now(); g.ctx.Err() == nil && s.isOpen() && timers.Sleep(present, retryDelay(time.Since(began))) == nil; {
		}
	})
	return present, certain, func() { unwatch(); left() }
}
