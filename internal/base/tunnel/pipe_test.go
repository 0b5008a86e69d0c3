package tunnel_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// A slowEnd acknowledges bytes at once, as a socket's send queue does, and takes a while to pass them on.
type slowEnd struct {
	*tunnel.Pipe
	takes time.Duration
}

func (e slowEnd) Finish(ctx context.Context) error {
	select {
	case <-time.After(e.takes):
		return e.Pipe.Finish(ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func TestAClosedPipeWaitsForItsLastBytesToArrive(t *testing.T) {
	for takes, lasts := range map[time.Duration]time.Duration{0: time.Minute, 5 * time.Minute: 6 * time.Minute, time.Hour: 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			from, to := tunnel.NewPipe(t.Context()), slowEnd{tunnel.NewPipe(t.Context()), takes}
			near, far := net.Pipe()
			go tunnel.Run(to.Context(), to, far, 0) //nolint:errcheck // It ends with the other side.
			if _, err := from.Write([]byte("the last bytes")); err != nil {
				t.Fatal(err)
			}
			from.Close()
			began := time.Now()
			err := tunnel.Run(from.Context(), from, near, 0)
			if got := time.Since(began).Truncate(time.Second); got != lasts {
				t.Errorf("if the bytes take %v and the peer never ends, the stream lasts %v, not %v: %v", takes, got, lasts, err)
			}
		})
	}
}
