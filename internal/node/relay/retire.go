package relay

import (
	"bytes"
	"context"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// An egress node that is stopping ends each connection where that harms least: after its replies, and before any of the next
// request has left. Under TLS it sees only sizes and times. In HTTP/1.1 a request shows that the last reply is over. In HTTP/2
// others may be under way, so the request is held until they have fallen silent. See journal/egress-replacement.md.

const (
	// leastRequest is more than the acknowledgments and pings that a client sends during a reply, and less than a request to a model.
	leastRequest = 256
	// A server of HTTP/2 may send leastCredit bytes without a further word from its client.
	leastCredit = 32 << 10
	// quietShare is the part of the time to stop for which a connection must be silent, and stallShare the part of that which shows a stall.
	quietShare, stallShare = 20, 10
)

var errRetired = reason("its egress node is stopping, and a further request has begun")

// A dialogue is what a connection's output has shown of it.
type dialogue struct {
	// multiplexed says that its client has offered HTTP/2.
	multiplexed bool
	// answered is how much input had arrived when the actor last sent leastRequest bytes.
	answered uint64
}

// offersHTTP2 looks for its preface, or for its name in a ClientHello. A chance match only costs a wait.
func offersHTTP2(first []byte) bool {
	return bytes.HasPrefix(first, []byte("PRI * HTTP/2")) || bytes.Contains(first, []byte("\x02h2"))
}

func (f *farSocket) Deliver(ctx context.Context, p []byte) error {
	const longestHello = 4 << 10
	if sent := f.delivered.Load(); sent < longestHello {
		f.multiplexed = f.multiplexed || offersHTTP2(p[:min(uint64(len(p)), longestHello-sent)])
	}
	if len(p) < leastRequest {
		return f.socket.Deliver(ctx, p)
	}
	if quiet := f.retiring.Load(); quiet != nil && f.received() > f.answered {
		if !f.multiplexed {
			return errRetired
		} else if err := f.holdRequest(ctx, len(p), *quiet); err != nil {
			return err
		}
	}
	f.answered = f.received()
	return f.socket.Deliver(ctx, p)
}

// holdRequest holds so many written bytes. It returns errRetired once no input has come for quiet, and the actor has all. The client's window updates wait behind
// the request. So it returns nil if the silence may be for want of those, and a later request gets another try.
func (f *farSocket) holdRequest(ctx context.Context, written int, quiet time.Duration) error {
	first := f.received()
	for input, heard := first, time.Now(); timers.Sleep(ctx, 10*time.Millisecond) == nil; {
		if now := f.received(); now > input {
			input, heard = now, time.Now()
		}
		updated := tunnel.Undelivered(ctx) > written
		starved := updated && input-first >= leastCredit
		switch kept, _ := f.Offsets(); {
		case starved && time.Since(heard) > quiet/stallShare:
			return nil
		case kept == input && time.Since(heard) > quiet:
			return errRetired
		}
	}
	return context.Cause(ctx)
}
