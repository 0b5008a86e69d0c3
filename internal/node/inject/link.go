package inject

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// Held is about the most that a link takes beyond what its far end has room for. An actor's worker cannot see those bytes leave,
// and would take a slow reader of many for one that has stopped.
const Held = 192 << 10

// A Link is the socket that the relay uses in place of a far end. That is on the loopback, which acknowledges
// everything at once and passes a reset on only in its turn. So the link also speaks for the far socket. Goroutines may share it.
type Link struct {
	Conn net.Conn

	near, far *wire
	// settled is closed once the far end has acknowledged the actor's end, or never will. Failure then says which.
	settled  chan struct{}
	settling sync.Once
	failure  error
}

func (l *Link) settle(failure error) {
	l.settling.Do(func() {
		l.failure = failure
		close(l.settled)
	})
}

// Reset returns once nothing more can reach the far end, which is reset.
func (l *Link) Reset() {
	tunnel.Abort(l.far)
	tunnel.Abort(l.near)
}

// Finish returns once the far end has all that was written to Conn before its sending side was shut down, or else [tunnel.ErrReset].
func (l *Link) Finish(ctx context.Context) error {
	if err := chans.Await(ctx, l.settled); err != nil {
		return err
	}
	return l.failure
}

// Backlog returns about how many of the bytes that have been written to Conn have yet to reach the far end.
func (l *Link) Backlog(written uint64) int {
	passed := l.near.passed.Load() // First, as the bytes go from there to the far socket.
	return int(written-min(written, passed)) + l.far.Queued(unix.SIOCOUTQ)
}

// A farEnd is a link's far socket, whose end waits for its acknowledgment.
type farEnd struct {
	*wire
	link *Link
}

func (f farEnd) CloseWrite() error {
	err := f.Finish()
	f.link.settle(err)
	return err
}
