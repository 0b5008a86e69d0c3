package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/network"
)

const (
	// maxOutbound bounds the connections that one actor has through egress nodes. Further ones are direct.
	maxOutbound = 1024
	// handshakeTime bounds the wait for an actor that may have given up its attempt.
	handshakeTime = 2 * time.Second
)

// intercepted makes an actor's connection through an egress node. If that
// fails for any reason the actor connects by itself, and so learns the true answer, unless the far end may need headers.
func (n *Node) intercepted(a *network.Attempt) {
	s := n.runningSet(a.Actor)
	if s == nil || s.hasDurableAt([2]netip.AddrPort{netip.AddrPortFrom(network.Address, a.From), a.To}) {
		return
	}
	free := s.Reserve()
	if free == nil {
		a.Decline()
		return
	}
	defer free()
	for _, address := range n.egress.candidates() {
		if s.countOutbound() >= maxOutbound {
			break
		}
		ctx, cancel := context.WithTimeout(s.ctx, connectTime+patience)
		stream, egress := rand.Text(), tunnel.Instance{Address: address, ID: s.id, Epoch: s.epoch, Tenant: s.owner.Tenant, Injected: a.Injected()}
		var transport net.Conn
		sites := n.config.Network.Sites(a.Actor, a.To.Addr())
		err := s.adoptAt(ctx, address) // The call would reset what has yet to be claimed.
		if err == nil || errors.Is(err, tunnel.ErrReset) {
			transport, err = egress.Connect(ctx, n.config.EgressTLS, stream, a.To, s.heirless, sites...)
		}
		cancel()
		switch {
		case err == nil:
			s.join(a, stream, transport, sites)
			return
		case s.ctx.Err() != nil || errors.Is(err, tunnel.ErrReset): // A later instance has replaced it.
			return
		case errors.Is(err, tunnel.ErrCrowded):
			continue
		case errors.Is(err, tunnel.ErrRefused) && egress.Injected: // The far end might answer the actor, whose requests would lack their headers.
			a.Refuse()
			return
		case errors.Is(err, tunnel.ErrRefused):
			a.Pass()
			return
		}
		n.egress.shun(address, err)
	}
	a.Decline()
}

// Hindrance returns what keeps durable connections from being made or saved, or "".
func (s *Set) Hindrance() string {
	if why := s.unsaved.Load(); why != nil {
		return *why
	}
	return ""
}

// runningSet returns the set of an actor, which may have been thawed only just now. It is nil if there is none.
func (n *Node) runningSet(id string) *Set {
	for range 100 {
		n.mu.Lock()
		var found *Set
		for s := range n.sets {
			if s.id == id && !s.left {
				found = s
			}
		}
		n.mu.Unlock()
		if found != nil && found.isRunning() && found.actor.Heard() {
			return found
		}
		if timers.Sleep(n.ctx, 5*time.Millisecond) != nil {
			break
		}
	}
	return nil
}

func (s *Set) isRunning() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running
}

func (s *Set) countOutbound() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		if c.Role == outbound {
			n++
		}
	}
	return n
}

// join completes an attempt whose far end has answered. One that a move has overtaken is made again from the next worker.
func (s *Set) join(a *network.Attempt, stream string, transport net.Conn, sites []string) {
	// No cut for a move may find the actor connected to a socket that the set lacks.
	s.joining.RLock()
	defer s.joining.RUnlock()
	ends, joined := [2]netip.AddrPort{netip.AddrPortFrom(network.Address, a.From), a.To}, make(chan struct{})
	s.handshakes.Store(ends, joined)
	defer close(joined)
	defer s.handshakes.Delete(ends)
	c, err := s.accept(a, record{
		Role: outbound, Stream: stream, Actor: s.id, Epoch: s.epoch, Remote: a.To, Port: a.From,
		Forwarder: transport.RemoteAddr().String(), Egress: true, Base: &offsets{}, Answered: new(int64),
	})
	if err != nil {
		tunnel.Refuse(transport)
		return
	}
	c.first = transport
	s.mu.Lock()
	s.addLocked(c)
	s.startLocked(c, patience)
	s.mu.Unlock()
	if !slices.Equal(sites, s.sitesOf(c)) { // The rules have changed during the connect.
		chans.Signal(c.recall)
	}
}

func (s *Set) accept(a *network.Attempt, r record) (*conn, error) {
	if !s.isRunning() {
		return nil, ErrLater
	}
	ctx, cancel := context.WithTimeout(s.ctx, handshakeTime)
	defer cancel()
	toActor, err := a.Accept(ctx)
	if err != nil {
		return nil, err
	}
	fd, err := release(toActor)
	if err != nil {
		return nil, err
	}
	return s.node.newConn(r, fd)
}
