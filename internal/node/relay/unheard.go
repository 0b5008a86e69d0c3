package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// This file is for an actor that runs before its set is started. Its sockets' far ends are then the worker's, and nothing reads those.

// DropDoomed resets the actor's ends of the restored connections that Adopt would reset, and changes nothing outside.
// Call it before the actor runs unheard. A program could otherwise send a request on one of them, when it would have taken another.
func (s *Set) DropDoomed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, adoptTime)
	defer cancel()
	var asking sync.WaitGroup
	for address, claims := range s.unjudged() {
		asking.Go(func() {
			var doomed []string // A node that does not tell leaves them to their verdicts.
			_, _ = tunnel.Instance{Address: address, ID: s.id, Epoch: s.epoch}.Ask(ctx, s.node.egress.transport, tunnel.DoomedPattern, claims, &doomed)
			for _, c := range s.list() {
				if slices.Contains(doomed, c.Stream) {
					s.strand(c)
					s.remove(c, false)
				}
			}
		})
	}
	asking.Wait()
}

// requestPoll is how late WatchRequests may be.
const requestPoll = 100 * time.Millisecond

// WatchRequests calls waits if the actor writes to an outbound connection between now and Start, as it may then wait for an answer.
func (s *Set) WatchRequests(waits func()) {
	written := map[*conn]uint64{}
	for _, c := range s.list() {
		if c.Role == outbound {
			written[c] = c.socket.received()
		}
	}
	go func() {
		for len(written) > 0 && timers.Sleep(s.ctx, requestPoll) == nil && !s.isRunning() {
			for c, before := range written {
				if c.socket.received() > before {
					waits()
					return
				}
			}
		}
	}()
}
