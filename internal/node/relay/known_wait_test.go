//go:build known

package relay

import (
	"net"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/sockets"
)

// No other worker takes the actor, so nothing says that its own is not just slow to come back.
func TestKnownAFarEndWaitsTwoMinutesIfNoReplacementStarts(t *testing.T) {
	far, _ := leftWaiting(t.Context(), t)
	expectReset(t, far, 6*time.Second)
}

// The connection has come from the last worker, and its gateway has ended meanwhile.
func TestKnownAnActorWaitsTwoMinutesForAGatewayThatHasEnded(t *testing.T) {
	node, err := Open(Config{})
	check(t, err)
	defer node.Close()
	l := listen(t)
	toActor, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	actor, err := l.Accept()
	check(t, err)
	defer actor.Close()
	fd, err := release(toActor)
	check(t, err)
	note := record{Role: inbound, Stream: "stream", Actor: "a", Epoch: 2}.encode()
	node.NewSet("a", 2, heardActor{}, HoldNone, []sockets.End{{FD: fd, Note: note}}).Start()
	expectReset(t, actor, 6*time.Second)
}
