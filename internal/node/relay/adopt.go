package relay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// This file gets the verdicts on the connections that a failover has restored. Until then none of their bytes pass.

// adoptTime is how long a restored actor waits for an egress node. Its connections may wait longer.
const adoptTime = 1200 * time.Millisecond

// ErrReopen means that a gateway's stream is younger than the restored generation, and may be opened again.
var ErrReopen = errors.New("the actor has yet to see the connection")

// once reports whether a connection's input must never be replayed.
func (s *Set) once(c *conn) bool { return c.Role == inbound && s.hold != HoldAll }

func (s *Set) claimLocked(c *conn) tunnel.Claim {
	kept, delivered := c.socket.Offsets()
	return tunnel.Claim{Kept: kept, Written: *c.Vouched, Read: delivered, Once: s.once(c)}
}

func (s *Set) awaitsVerdict(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return c.Vouched != nil
}

// judgedLocked lets a connection run, under the next worker too.
func (s *Set) judgedLocked(c *conn) {
	c.Vouched = nil
	c.holder.update(c.key, c.recordLocked().encode())
}

// unjudged returns the claims that await a verdict, by egress node and stream.
func (s *Set) unjudged() map[string]map[string]tunnel.Claim {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[string]map[string]tunnel.Claim{}
	for _, c := range s.conns {
		if c.Egress && c.Vouched != nil {
			if all[c.Forwarder] == nil {
				all[c.Forwarder] = map[string]tunnel.Claim{}
			}
			all[c.Forwarder][c.Stream] = s.claimLocked(c)
		}
	}
	return all
}

// Adopt has the egress nodes of restored connections shut earlier instances out, and judge those. Call it between the head's swap and the thaw.
func (s *Set) Adopt(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, adoptTime)
	defer cancel()
	var asking sync.WaitGroup
	for address := range s.unjudged() {
		asking.Go(func() { _ = s.adoptAt(ctx, address) }) // Its connections ask again.
	}
	asking.Wait()
}

// adoptAt returns nil once an egress node has judged all the set's connections through it. A call for one that it has reset finds that out.
func (s *Set) adoptAt(ctx context.Context, address string) error {
	if !s.inherits || s.unjudged()[address] == nil {
		return nil
	}
	result := s.adopting.DoChan(address, func() (any, error) {
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		defer cancel()
		claims := s.unjudged()[address]
		if claims == nil {
			return nil, nil
		}
		var verdicts map[string]tunnel.Verdict // It lacks the streams that were judged before, or have been forgotten.
		status, err := tunnel.Instance{Address: address, ID: s.id, Epoch: s.epoch}.Ask(ctx, s.node.egress.transport, tunnel.AdoptPattern, claims, &verdicts)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", tunnel.ErrNoHost, err)
		} else if status != http.StatusOK {
			return nil, tunnel.ErrReset
		}
		s.heed(verdicts)
		s.mu.Lock()
		defer s.mu.Unlock()
		for stream := range claims {
			if c := s.conns[stream]; c != nil {
				s.judgedLocked(c)
			}
		}
		return nil, nil
	})
	select {
	case r := <-result:
		return r.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// heed resets a connection that cannot go on at once, and so before the thaw. The program could otherwise write its last bytes and close, and never learn of it.
func (s *Set) heed(verdicts map[string]tunnel.Verdict) {
	for _, c := range s.list() {
		verdict, judged := verdicts[c.Stream]
		if !judged || verdict == tunnel.Continue {
			continue
		}
		if c.doomed.Store(true); verdict == tunnel.Reset {
			s.strand(c)
			s.mu.Lock()
			if s.carry == nil { // Nothing may use the sockets during a last cut.
				c.socket.reset()
			}
			s.mu.Unlock()
		}
	}
}

// Resume carries an inbound stream on. From is nil for a gateway of an earlier release, and opened is as in Open.
// The error is tunnel.ErrReset if the stream is gone, or ErrReopen, or ErrLater.
func (s *Set) Resume(stream string, from *tunnel.Resumption, opened func(tunnel.Instant), accept tunnel.Accepter) error {
	s.mu.Lock()
	c := s.conns[stream]
	err := s.judgeLocked(c, from)
	if err != nil {
		s.mu.Unlock()
		return err
	}
	opened(c.Opened)
	stopped := c.stopped
	s.mu.Unlock()
	return c.answer(stopped, accept)
}

func (s *Set) judgeLocked(c *conn, from *tunnel.Resumption) error {
	switch {
	case !s.running:
		return ErrLater
	case c == nil && from != nil && slices.ContainsFunc(s.past.undone, func(u undone) bool { return from.Reopens(u.Cut, u.Epoch) }):
		return ErrReopen
	case c == nil || c.Role != inbound:
		return tunnel.ErrReset
	case c.Vouched == nil:
	case from != nil && tunnel.Judge(s.claimLocked(c), from.Standing) == tunnel.Continue:
		s.judgedLocked(c)
	default:
		c.stop(tunnel.ErrReset)
		return tunnel.ErrReset
	}
	return nil
}

// Held resets the restored connections for which a gateway will never call. The error is ErrLater.
func (s *Set) Held(h tunnel.Held) error {
	held := map[string]bool{}
	for _, stream := range h.Streams {
		held[stream] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.running {
		return ErrLater
	}
	for _, c := range s.conns {
		if c.Role == inbound && c.Vouched != nil && strings.HasPrefix(c.Stream, h.Prefix) && !held[c.Stream] {
			c.stop(tunnel.ErrReset)
		}
	}
	return nil
}

// anyEpoch asks whether an actor has ended in a way that no failover follows.
const anyEpoch = math.MaxUint64

// dismissIfGone spares egress nodes the wait for an actor that has been removed.
func (s *Set) dismissIfGone() {
	if s.node.config.Lost(s.node.ctx, s.id, anyEpoch) {
		s.node.egress.dismiss(s.id, s.epoch+1, nil)
	}
}
