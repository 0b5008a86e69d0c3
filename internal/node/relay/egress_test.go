package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestAnActorHasOnlyItsShareOfAnEgressNode(t *testing.T) {
	outside := listen(t)
	e := &egress{ctx: t.Context(), node: &Node{places: fair.Places{Total: 4}}, actors: map[string]*egressActor{}}
	e.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
		return net.Dial("tcp", outside.Addr().String())
	}
	streams := 0
	connect := func(actor string) error {
		streams++
		_, err := e.connect(t.Context(), e.dialPlain, tunnel.ErrRefused, "", nil, record{Role: forwarded, Stream: fmt.Sprint(streams), Actor: actor, Epoch: 1})
		return err
	}
	check(t, errors.Join(connect("greedy"), connect("greedy")))
	if err := connect("greedy"); !errors.Is(err, tunnel.ErrRefused) {
		t.Errorf("past its share: %v, want the refusal after which it connects directly", err)
	}
	check(t, connect("other"))
	e.admit("greedy", 2, true, nil)
	e.admit("other", 2, true, nil)
	if used := e.node.places.Used(); used != 0 {
		t.Errorf("%d places are still taken", used)
	}
}

func TestARetiringNodeEndsAConnectionOnlyBeforeARequest(t *testing.T) {
	c, far := connected(t)
	defer c.close(false)
	f, request, ack := &farSocket{socket: c.socket, retiring: new(atomic.Pointer[time.Duration])}, make([]byte, 1000), make([]byte, 60)
	check(t, f.Deliver(t.Context(), request))
	f.retiring.Store(new(time.Hour))
	check(t, f.Deliver(t.Context(), request)) // It is the rest of the same.
	fmt.Fprint(far, "a reply")
	_, err := f.Await(t.Context(), 0)
	check(t, errors.Join(err, f.Deliver(t.Context(), ack)))
	if err := f.Deliver(t.Context(), request); !errors.Is(err, tunnel.ErrReset) || f.delivered.Load() != 2060 {
		t.Errorf("the next request got %v, and %d bytes have left", err, f.delivered.Load())
	}
}
