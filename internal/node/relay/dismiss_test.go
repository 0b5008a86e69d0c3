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
	"github.com/stet-run/stet/internal/engine/sockets"
)

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

// throughEgress returns the far end and the transport of a connection through an egress node that runs until ctx ends, and a worker's settings for that node.
func throughEgress(ctx context.Context, t testing.TB) (far, transport net.Conn, worker Config) {
	issue, l, outside := pkitest.Issuer(t), listen(t), listen(t)
	config := EgressConfig{Listener: l, Identity: issue(pki.Egress, "egress"), Dial: func(_ context.Context, to netip.AddrPort) (net.Conn, error) {
		return net.Dial("tcp", to.String())
	}}
	go func() { _ = RunEgress(ctx, config) }()
	worker = Config{Egress: []string{l.Addr().String()}, EgressTLS: issue(pki.Worker, "worker").ClientTLS(pki.Egress)}
	dead := tunnel.Instance{Address: l.Addr().String(), ID: "a", Epoch: 1}
	transport, err := dead.Connect(t.Context(), worker.EgressTLS, "stream", outside.Addr().(*net.TCPAddr).AddrPort(), true)
	check(t, err)
	far, err = outside.Accept()
	check(t, err)
	t.Cleanup(func() { far.Close() })
	return far, transport, worker
}

// leftWaiting is like throughEgress. The connection's worker has told the node to wait, as it does for a move's last cut, and has died.
func leftWaiting(ctx context.Context, t *testing.T) (far net.Conn, worker Config) {
	far, transport, worker := throughEgress(ctx, t)
	defer transport.Close()
	const kindPause, headerSize = 3, 22
	_, err := transport.Write(append([]byte{kindPause}, make([]byte, headerSize-1)...))
	check(t, err)
	_, _ = io.Copy(io.Discard, transport) // The egress node hangs up, and waits.
	return far, worker
}

func expectReset(t *testing.T, far net.Conn, within time.Duration) {
	t.Helper()
	check(t, far.SetDeadline(time.Now().Add(within)))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the far end got %v, want a reset", err)
	}
}

func TestAReplacementEndsTheWaitOfAnEgressNode(t *testing.T) {
	for name, stopping := range map[string]bool{"serving": false, "stopping": true} {
		t.Run(name, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			far, worker := leftWaiting(ctx, t)
			if stopping {
				stop()
			}
			next, err := Open(worker)
			check(t, err)
			defer next.Close()
			next.NewSet("a", 2, heardActor{}, HoldNone, nil).Start()
			expectReset(t, far, longPatience/4)
		})
	}
}

// An instance that is being ended is not heard, so a session that notices that first tells the egress node to wait.
func TestTheEndOfAnInstanceEndsTheWaitOfAnEgressNode(t *testing.T) {
	far, worker := leftWaiting(t.Context(), t)
	node, err := Open(worker)
	check(t, err)
	defer node.Close()
	set := node.NewSet("a", 1, heardActor{}, HoldNone, nil)
	set.Start()
	set.End(false)
	expectReset(t, far, longPatience/8)
}

type silentActor struct{ heardActor }

func (silentActor) Heard() bool                { return false }
func (silentActor) AwaitPause(context.Context) {}

// The egress node stands in for the worker on which the connection was made, and gets no dismissal.
func TestTheEndOfAnInstanceEndsTheWaitOfAForwarder(t *testing.T) {
	far, worker := leftWaiting(t.Context(), t)
	node, err := Open(Config{TLS: worker.EgressTLS})
	check(t, err)
	defer node.Close()
	toActor, err := net.Dial("tcp", listen(t).Addr().String())
	check(t, err)
	fd, err := release(toActor)
	check(t, err)
	note := record{Role: outbound, Stream: "stream", Actor: "a", Epoch: 2, Forwarder: worker.Egress[0]}.encode()
	set := node.NewSet("a", 2, silentActor{}, HoldNone, []sockets.End{{FD: fd, Note: note}})
	set.Start()
	set.End(false)
	expectReset(t, far, longPatience/8)
}

// The generation lacks bytes that had yet to leave. The set is not started, as the actor has yet to be thawed.
func TestARestoredProgramCannotWriteToAConnectionThatIsLost(t *testing.T) {
	_, worker := leftWaiting(t.Context(), t)
	node, err := Open(worker)
	check(t, err)
	defer node.Close()
	l := listen(t)
	toActor, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	program, err := l.Accept()
	check(t, err)
	defer program.Close()
	fd, err := release(toActor)
	check(t, err)
	note := record{Role: outbound, Stream: "stream", Actor: "a", Epoch: 1, Forwarder: worker.Egress[0], Egress: true, Kept: 9, Vouched: new(uint64(9))}
	set := node.NewSet("a", 2, silentActor{}, HoldNone, []sockets.End{{FD: fd, Note: note.encode()}})
	defer set.End(false)
	check(t, set.adoptAt(t.Context(), worker.Egress[0]))
	expectReset(t, program, longPatience/4)
}
