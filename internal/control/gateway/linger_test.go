package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
)

// A tellingListener hands out the connections that it accepts, with room for a whole reply.
type tellingListener struct {
	net.Listener
	accepted chan *net.TCPConn
}

func (l tellingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		_ = conn.(*net.TCPConn).SetWriteBuffer(1 << 20)
		l.accepted <- conn.(*net.TCPConn)
	}
	return conn, err
}

func isEstablished(conn *net.TCPConn) (established bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
			established = err == nil && info.State == unix.BPF_TCP_ESTABLISHED
		})
	}
	return established
}

// dialNarrow returns a connection whose kernel takes only a few kilobytes that have not been read.
func dialNarrow(t *testing.T, address string) net.Conn {
	dialer := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 4096) })
	}}
	conn, err := dialer.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestAStoppingGatewayDeliversTheEndOfAReplyInHTTP2(t *testing.T) {
	const size = 48 << 10 // It fits a stream's first window.
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	trust := certified.Client().Transport.(*http.Transport).TLSClientConfig
	trust.ServerName, trust.NextProtos = "example.com", []string{http2.NextProtoTLS}
	for scheme, public := range map[string]*tls.Config{"http": nil, "https": {Certificates: certified.TLS.Certificates}} {
		t.Run(scheme, func(t *testing.T) {
			asked := make(chan struct{}, 1)
			actor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet {
					asked <- struct{}{}
					_, _ = w.Write(make([]byte, size))
				}
			}))
			defer actor.Close()
			server := front(t, actor.Listener.Addr().String())
			g := server.Config.Handler.(*gateway)
			g.ctx, g.reset = context.WithCancelCause(g.ctx)
			l := tellingListener{server.Listener.(clientListener).Listener, make(chan *net.TCPConn, 1)}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			stopped := make(chan error, 1)
			go func() { stopped <- g.serveUsers(ctx, l, public, time.Hour) }()

			conn := dialNarrow(t, l.Addr().String())
			if public != nil {
				conn = tls.Client(conn, trust)
			}
			var head bytes.Buffer
			for _, field := range [][2]string{{":method", "GET"}, {":scheme", scheme}, {":authority", "x"}, {":path", published.URL("")}} {
				_ = hpack.NewEncoder(&head).WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
			}
			fmt.Fprint(conn, http2.ClientPreface)
			frames := http2.NewFramer(conn, conn)
			if err := cmp.Or(frames.WriteSettings(), frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: head.Bytes(), EndStream: true, EndHeaders: true})); err != nil {
				t.Fatal(err)
			}
			<-asked
			stop()
			for far := <-l.accepted; isEstablished(far); {
				time.Sleep(10 * time.Millisecond)
			}
			_ = frames.WriteWindowUpdate(0, 1)
			for got := 0; got < size; {
				frame, err := frames.ReadFrame()
				if err != nil {
					t.Fatalf("after %d of %d bytes: %v", got, size, err)
				}
				if data, ok := frame.(*http2.DataFrame); ok {
					got += len(data.Data())
				}
			}
			_, _ = io.Copy(io.Discard, conn)
			if err := <-stopped; err != nil {
				t.Error(err)
			}
		})
	}
}
