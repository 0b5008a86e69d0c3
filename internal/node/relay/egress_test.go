package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"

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
		_, err := e.connect(t.Context(), "", record{Role: forwarded, Stream: fmt.Sprint(streams), Actor: actor, Epoch: 1})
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
