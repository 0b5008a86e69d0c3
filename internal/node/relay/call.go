package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/tunnel"
)

const (
	// hostSilence is how long a forwarder's host may answer nothing, not even a first packet. The forwarder waits as long for this worker.
	hostSilence = silence + patience
	// knock is how long one first packet waits for its answer. TCP would repeat it too seldom to find the end of a gap in time.
	knock = 500 * time.Millisecond
)

// errForwarderDead ends a connection whose far socket has gone with its host, or with its egress node's process.
var errForwarderDead = fmt.Errorf("%w: it is dead", errAbandoned)

// callForwarder returns the transport for c's next session. Last is why the one before ended, if there was one.
func (s *Set) callForwarder(ctx context.Context, c *conn, last error) (net.Conn, error) {
	forwarder := tunnel.Instance{Address: c.Forwarder, ID: s.id, Epoch: s.epoch}
	config := s.node.config.TLS
	if c.Egress {
		config = s.node.config.EgressTLS
	}
	return s.pursue(ctx, c.Egress, last, func(reach time.Duration) (net.Conn, error) {
		if s.awaitsVerdict(c) {
			if err := s.adoptAt(ctx, c.Forwarder); err != nil {
				return nil, err
			}
		}
		return forwarder.ResumeForwarded(ctx, config, c.Stream, reach, s.sitesOf(c)...)
	})
}

// sitesOf returns the only hosts that a connection may ask for, or nil.
func (s *Set) sitesOf(c *conn) []string {
	if !c.Egress || s.node.config.Network == nil {
		return nil
	}
	return s.node.config.Network.Sites(s.id, c.Remote.Addr())
}

// rulesChanged has an actor's connections call their egress nodes anew, which then hold them to its present sites.
func (n *Node) rulesChanged(id string) {
	n.mu.Lock()
	sets := slices.Collect(maps.Keys(n.sets))
	n.mu.Unlock()
	for _, s := range sets {
		if s.id != id {
			continue
		}
		for _, c := range s.list() {
			if s.sitesOf(c) != nil {
				chans.Signal(c.recall)
			}
		}
	}
}

// resetForwardersLocked resets, in the background, the instance's streams at the workers that forward them.
// The head does not tell those of its end if a later instance runs by the time that they look.
func (s *Set) resetForwardersLocked() {
	streams := map[string][]string{}
	for _, c := range s.conns {
		if c.Role == outbound && !c.Egress {
			streams[c.Forwarder] = append(streams[c.Forwarder], c.Stream)
		}
	}
	for address, streams := range streams {
		go func() {
			ctx, cancel := context.WithTimeout(s.node.ctx, longPatience)
			defer cancel()
			forwarder := tunnel.Instance{Address: address, ID: s.id, Epoch: s.epoch}
			for _, stream := range streams {
				if transport, err := forwarder.ResumeForwarded(ctx, s.node.config.TLS, stream, hostSilence); err == nil {
					tunnel.Refuse(transport)
				} else if !errors.Is(err, tunnel.ErrReset) {
					return // It finds out by itself.
				}
			}
		}()
	}
}

// pursue repeats call, which gives the forwarder's host so long to answer, for as long as that may help.
// A silent host may only be cut off, so that ends no durable connection.
func (s *Set) pursue(ctx context.Context, egress bool, last error, call func(reach time.Duration) (net.Conn, error)) (net.Conn, error) {
	heard := time.Now()
	if errors.Is(last, os.ErrDeadlineExceeded) {
		heard = heard.Add(-silence)
	}
	pace := &backoff.ExponentialBackOff{InitialInterval: 5 * time.Millisecond, MaxInterval: 200 * time.Millisecond, Multiplier: 2, RandomizationFactor: 0.3}
	return backoff.Retry(ctx, func() (net.Conn, error) {
		if !s.actor.Heard() { // It may be this host that is cut off.
			heard = time.Now()
			return nil, errHalted
		}
		transport, err := call(knock)
		if !errors.Is(err, tunnel.ErrNoHost) {
			heard = time.Now()
		}
		switch {
		case errors.Is(err, tunnel.ErrReset):
			err = backoff.Permanent(err)
		case time.Since(heard) > hostSilence-knock && s.actor.Heard() && s.hold != HoldAll, egress && errors.Is(err, syscall.ECONNREFUSED):
			err = backoff.Permanent(errForwarderDead)
		}
		return transport, err
	}, backoff.WithBackOff(pace), backoff.WithMaxElapsedTime(0))
}
