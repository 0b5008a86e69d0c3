package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/tunnel"
)

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

// The worker has told the egress node to wait, as it does for a move's last cut, and has died.
func TestAReplacementEndsTheWaitOfAnEgressNode(t *testing.T) {
	for name, stopping := range map[string]bool{"serving": false, "stopping": true} {
		t.Run(name, func(t *testing.T) {
			issue, l, outside := pkitest.Issuer(t), listen(t), listen(t)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			config := EgressConfig{Listener: l, Identity: issue(pki.Egress, "egress"), Dial: func(_ context.Context, to netip.AddrPort) (net.Conn, error) {
				return net.Dial("tcp", to.String())
			}}
			go func() { _ = RunEgress(ctx, config) }()
			tls := issue(pki.Worker, "worker").ClientTLS(pki.Egress)
			dead := tunnel.Instance{Address: l.Addr().String(), ID: "a", Epoch: 1}
			transport, err := dead.Connect(t.Context(), tls, "stream", outside.Addr().(*net.TCPAddr).AddrPort(), true)
			check(t, err)
			far, err := outside.Accept()
			check(t, err)
			defer far.Close()
			check(t, far.SetDeadline(time.Now().Add(longPatience/4)))
			const kindPause, headerSize = 3, 22
			_, err = transport.Write(append([]byte{kindPause}, make([]byte, headerSize-1)...))
			check(t, err)
			_, _ = io.Copy(io.Discard, transport) // The egress node hangs up, and waits.
			transport.Close()
			if stopping {
				stop()
			}

			next, err := Open(Config{Egress: []string{l.Addr().String()}, EgressTLS: tls})
			check(t, err)
			defer next.Close()
			next.NewSet("a", 2, heardActor{}, false, nil).Start()
			if _, err := far.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("the far end got %v, want a reset", err)
			}
		})
	}
}
