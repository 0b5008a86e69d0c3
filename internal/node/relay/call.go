package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// hostSilence is how long a forwarder's host may answer nothing, not even a first packet. A busy or
// restarting process still has a kernel that does, so this need not wait as long as patience.
const hostSilence = 2 * time.Second

// errForwarderDead ends a connection whose far socket has gone with its host, or with its egress node's process.
var errForwarderDead = fmt.Errorf("%w: it is dead", errAbandoned)

// callForwarder returns the transport for c's next session. Last is why the one before ended, if there was one.
func (s *Set) callForwarder(ctx context.Context, c *conn, last error) (net.Conn, error) {
	forwarder := tunnel.Instance{Address: c.Forwarder, ID: s.id, Epoch: s.epoch}
	config := s.node.config.TLS
	if c.Egress {
		config = s.node.config.EgressTLS
	}
	allowance := hostSilence
	if errors.Is(last, os.ErrDeadlineExceeded) {
		allowance -= silence
	}
	pace := &backoff.ExponentialBackOff{InitialInterval: 5 * time.Millisecond, MaxInterval: 200 * time.Millisecond, Multiplier: 2, RandomizationFactor: 0.3}
	return backoff.Retry(ctx, func() (net.Conn, error) {
		if !s.actor.Heard() { // It may be this host that is cut off.
			allowance = hostSilence
			return nil, errHalted
		}
		began := time.Now()
		transport, err := forwarder.ResumeForwarded(ctx, config, c.Stream, allowance)
		if errors.Is(err, tunnel.ErrNoHost) {
			allowance -= time.Since(began) + pace.InitialInterval
		} else {
			allowance = hostSilence
		}
		switch {
		case errors.Is(err, tunnel.ErrReset):
			err = backoff.Permanent(err)
		case allowance <= 0 && s.actor.Heard(), c.Egress && errors.Is(err, syscall.ECONNREFUSED):
			err = backoff.Permanent(errForwarderDead)
		}
		return transport, err
	}, backoff.WithBackOff(pace))
}
