package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/node/inject"
)

// The injector's socket on the loopback takes all that it is given, and so says nothing of the far end.
func TestAnEgressNodeJudgesAnInjectedConnectionByItsFarEnd(t *testing.T) {
	const size = 160 << 10 // More than the server has room for, and less than the node has.
	outside := listen(t)
	injector, err := inject.New(t.Context(), inject.Config{})
	check(t, err)
	dial := func(_ context.Context, owner fair.Owner, _ netip.AddrPort) (net.Conn, *inject.Link, error) {
		far, err := net.Dial("tcp", outside.Addr().String())
		check(t, err)
		link, err := injector.Interpose(owner, far.(*net.TCPConn), func() {})
		check(t, err)
		return link.Conn, link, nil
	}
	e := &egress{ctx: t.Context(), node: &Node{places: fair.Places{Total: 4}}, actors: map[string]*egressActor{}}
	c, err := e.connect(t.Context(), dial, nil, "", nil, record{Role: forwarded, Stream: "s", Actor: "a", Epoch: 1})
	check(t, err)
	server, err := outside.Accept()
	check(t, err)
	defer server.Close()
	check(t, errors.Join(server.(*net.TCPConn).SetReadBuffer(32<<10), c.socket.Deliver(t.Context(), make([]byte, size))))

	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := c.socket.Finish(brief); err == nil || !c.socket.holds() {
		t.Errorf("before the server has read, the end gives %v, and holds says %v", err, c.socket.holds())
	}
	e.admit("a", 2, true, nil)
	if n, err := io.Copy(io.Discard, server); err == nil || n == size {
		t.Errorf("after the replacement's admission the server has had %d bytes, and %v", n, err)
	}
}
