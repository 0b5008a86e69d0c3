package tunnel_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// A hesitant connection only ends its reads when it is closed, and takes its time over writes.
type hesitant struct{ net.Conn }

func (h hesitant) Close() error                   { return h.SetReadDeadline(time.Unix(1, 0)) }
func (hesitant) SetWriteDeadline(time.Time) error { return nil }

func TestACallerKeepsNoPortOnceItsStreamHasEnded(t *testing.T) {
	issue, accepted := pkitest.Issuer(t), make(chan tunnel.Conn, 1)
	worker := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _ := tunnel.Accept(w, tunnel.Switching) // The caller learns of a failure.
		accepted <- conn
	}))
	worker.TLS = issue(pki.Worker, "worker").ServerTLS(pki.Gateway)
	worker.StartTLS()
	defer worker.Close()
	config := issue(pki.Gateway, "gateway").ClientTLS(pki.Worker)
	for name, end := range map[string]func(near, far *tunnel.Pipe){
		"in good order":       func(near, far *tunnel.Pipe) { near.Close(); far.Close() },
		"reset by the caller": func(near, _ *tunnel.Pipe) { near.Reset() },
		"reset by the other":  func(_, far *tunnel.Pipe) { far.Reset() },
	} {
		t.Run(name, func(t *testing.T) {
			transport, _, err := tunnel.Instance{Address: worker.Listener.Addr().String(), ID: "a", Epoch: 1}.Open(t.Context(), config, "80", "stream")
			if err != nil {
				t.Fatal(err)
			}
			conn, near, far, ended := <-accepted, tunnel.NewPipe(t.Context()), tunnel.NewPipe(t.Context()), make(chan error)
			socket := tunnel.Innermost(conn).(*net.TCPConn)
			defer socket.Close()
			end(near, far)
			go func() { ended <- tunnel.Run(far.Context(), far, hesitant{conn}, 0) }()
			if err := errors.Join(tunnel.Run(near.Context(), near, transport, 0), <-ended); (err == nil) != (name == "in good order") {
				t.Errorf("the stream ended with %v", err)
			}
			if state(socket) != unix.BPF_TCP_ESTABLISHED {
				t.Error("the caller has closed first")
			}
			_ = errors.Join(socket.CloseWrite(), socket.SetReadDeadline(time.Now().Add(time.Minute)))
			if _, err := io.Copy(io.Discard, socket); err != nil {
				t.Errorf("the caller has not closed: %v", err)
			}
		})
	}
}

func state(socket *net.TCPConn) (state uint8) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO); err == nil {
				state = info.State
			}
		})
	}
	return state
}
