package relay

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/engine/sockets"
)

// The connections have come from the last worker.
func TestOnlyTheConnectionsOfAGatewayThatHasEndedStopWaiting(t *testing.T) {
	slow, ended, away := tunnel.NewGateway(), tunnel.NewGateway(), errors.New("no controller answers")
	node, err := Open(Config{})
	check(t, err)
	defer node.Close()
	node.config.Gateways = func(context.Context) ([]string, bool, error) { return []string{slow}, false, away }
	l, streams := listen(t), []string{tunnel.NewStream(slow), tunnel.NewStream(""), tunnel.NewStream(ended)}
	var ends []sockets.End
	var actor net.Conn
	for _, stream := range streams {
		toActor, err := net.Dial("tcp", l.Addr().String())
		check(t, err)
		actor, err = l.Accept()
		check(t, err)
		defer actor.Close()
		fd, err := release(toActor)
		check(t, err)
		ends = append(ends, sockets.End{FD: fd, Note: record{Role: inbound, Stream: stream, Actor: "a", Epoch: 2}.encode()})
	}
	set := node.NewSet("a", 2, heardActor{}, HoldNone, ends)
	for set.Start(); len(node.resetForsaken(nil)) < 2; {
		time.Sleep(time.Millisecond)
	}
	node.resetForsaken(node.resetForsaken(nil))
	away = nil
	node.resetForsaken(node.resetForsaken(nil))
	if expectReset(t, actor, 6*time.Second); set.Inbound() != 2 {
		t.Errorf("%d connections are left, want those of the slow gateway and of an earlier release's", set.Inbound())
	}
}
