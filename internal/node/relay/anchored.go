package relay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// An anchored connection is one that an egress node has made. Egress.mu guards it.
type anchored struct {
	// conn is replaced at a failover, so that no call which was admitted earlier can reach it.
	*conn
	// caller is the highest epoch that has called.
	caller uint64
	owner  fair.Owner
	far    *farSocket
	anchor *tunnel.Anchor
	// closed says that the far socket is. The stream stays, for a failover to replay, until a commit, or until expiry unless it is durable.
	closed bool
	expiry *time.Timer
}

var (
	// errJudging stops a stream for its verdict.
	errJudging = errors.New("its actor has failed over")
	// errDismissed ends one for which no instance will call.
	errDismissed = fmt.Errorf("%w: its instance has ended", tunnel.ErrReset)
	// errOtherSite ends one that its siteCheck has refused. That is no fault of the node's, and does not count as a loss.
	errOtherSite = fmt.Errorf("%w: it may ask only for the allowed sites", tunnel.ErrReset)
)

// serveLocked waits for calls for a stream, and runs it until it ends or is stopped.
func (e *egress) serveLocked(a *egressActor, c *anchored, wait time.Duration) {
	c.conn = &conn{record: c.record, socket: c.socket, free: c.free, end: c.anchor, calls: make(chan net.Conn)}
	c.mayReturn = func(context.Context, bool) bool { return c.anchor.Mode() == tunnel.Durable } // Until watchOrphans or a later instance ends it.
	c.start(tunnel.WithBacklogs(e.ctx, e.node.backlogs, c.owner), wait, nil, func(err error) {
		if errors.Is(err, errJudging) {
			return
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		_, named := errors.AsType[reason](err)
		lost := named || errors.Is(err, errAbandoned)
		if lost {
			e.counts.lost.Add(1)
		}
		if lost || errors.Is(err, errOtherSite) {
			slog.Warn("reset a connection", "actor", c.Actor, "remote", c.Remote, "cause", err)
		}
		if lost || errors.Is(err, errDismissed) || c.anchor.Mode() == tunnel.Plain || len(a.conns) > 2*maxOutbound {
			e.closeLocked(a, c, err == nil)
			e.removeLocked(a, c)
			return
		}
		c.anchor.Detach(err == nil)
		e.closeLocked(a, c, err == nil)
		served := c.conn
		c.expiry = time.AfterFunc(longPatience, func() {
			needed := c.anchor.Mode() == tunnel.Durable && e.ctx.Err() == nil && (e.controllers == nil || !e.controllers.Ended(e.ctx, served.Actor, anyEpoch))
			e.mu.Lock()
			defer e.mu.Unlock()
			switch {
			case c.conn != served || a.conns[c.Stream] != c:
			case needed:
				c.expiry.Reset(longPatience)
			default:
				e.removeLocked(a, c)
			}
		})
	})
}

// closeLocked lets go of the far socket.
func (e *egress) closeLocked(a *egressActor, c *anchored, orderly bool) {
	if c.closed {
		return
	}
	c.closed = true
	c.far.sites.close()
	if c.close(orderly); c.far.bulk {
		a.bulk.Add(-1)
	}
}

// removeLocked forgets a stream that is not being served.
func (e *egress) removeLocked(a *egressActor, c *anchored) {
	if a.conns[c.Stream] != c {
		return
	}
	if e.closeLocked(a, c, false); c.expiry != nil {
		c.expiry.Stop()
	}
	c.anchor.Close()
	delete(a.conns, c.Stream)
	a.idle = time.Now()
}

// settle stops the streams of an actor that pick chooses. Those with a claim are then judged for the instance of that epoch, and the others reset.
// It returns the verdicts.
func (e *egress) settle(a *egressActor, epoch uint64, claims map[string]tunnel.Claim, pick func(*anchored) bool) map[string]tunnel.Verdict {
	a.settling.Lock()
	defer a.settling.Unlock()
	var picked []*anchored
	e.mu.Lock()
	for stream, c := range a.conns {
		if !pick(c) {
			continue
		}
		picked = append(picked, c)
		if _, claimed := claims[stream]; claimed {
			c.stop(errJudging)
		} else {
			c.stop(errDismissed)
		}
	}
	e.mu.Unlock()
	for _, c := range picked {
		<-c.stopped
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	verdicts := map[string]tunnel.Verdict{}
	for _, c := range picked {
		verdict := tunnel.Reset
		if claim, claimed := claims[c.Stream]; claimed && a.conns[c.Stream] == c {
			standing := c.anchor.Standing()
			verdict = c.anchor.Adopt(claim)
			verdicts[c.Stream] = verdict
			e.counts.verdicts[verdict].Add(1)
			slog.Info("judged a connection", "actor", c.Actor, "epoch", epoch, "remote", c.Remote, "verdict", verdict, "claim", claim, "standing", standing)
		}
		if verdict == tunnel.Reset {
			e.removeLocked(a, c)
			continue
		} else if verdict == tunnel.Salvage {
			e.closeLocked(a, c, false)
		}
		c.caller = epoch
		e.serveLocked(a, c, longPatience)
	}
	return verdicts
}

// admit reports whether an instance may connect. Once it has claimed all that it
// has inherited, the other connections of earlier ones are reset before it is heard.
func (e *egress) admit(id string, epoch uint64, claimsAll bool, claims map[string]tunnel.Claim) (verdicts map[string]tunnel.Verdict, admitted bool) {
	e.mu.Lock()
	a := e.actorLocked(id)
	if a.idle = time.Now(); claimsAll {
		a.floor = max(a.floor, epoch)
	}
	admitted = epoch >= a.floor
	e.mu.Unlock()
	if admitted && claimsAll {
		verdicts = e.settle(a, epoch, claims, func(c *anchored) bool { return c.caller < epoch && epoch == a.floor })
	}
	return verdicts, admitted
}

func (e *egress) serveDismiss(_ http.ResponseWriter, req *http.Request) {
	id, epoch := caller(req)
	e.admit(id, epoch, true, nil)
}

func (e *egress) serveAdopt(rw http.ResponseWriter, req *http.Request) {
	var claims map[string]tunnel.Claim
	if !tunnel.ReadPost(rw, req, &claims) {
		return
	}
	id, epoch := caller(req)
	if verdicts, admitted := e.admit(id, epoch, true, claims); admitted {
		_ = json.NewEncoder(rw).Encode(verdicts) // A worker that misses them finds out by its calls.
	} else {
		rw.WriteHeader(http.StatusGone)
	}
}

func (e *egress) serveDoomed(rw http.ResponseWriter, req *http.Request) {
	var claims map[string]tunnel.Claim
	if !tunnel.ReadPost(rw, req, &claims) {
		return
	}
	id, _ := caller(req)
	var doomed []string
	e.mu.Lock()
	conns := e.actorLocked(id).conns
	for stream, claim := range claims {
		if c := conns[stream]; c == nil || c.anchor.Doomed(claim) {
			doomed = append(doomed, stream)
		}
	}
	e.mu.Unlock()
	_ = json.NewEncoder(rw).Encode(doomed) // A worker that misses them finds out by the verdicts.
}

func (e *egress) serveForget(rw http.ResponseWriter, req *http.Request) {
	var streams []string
	if !tunnel.ReadPost(rw, req, &streams) {
		return
	}
	over := map[string]bool{}
	for _, stream := range streams {
		over[stream] = true
	}
	id, epoch := caller(req)
	e.mu.Lock()
	a := e.actorLocked(id)
	e.mu.Unlock()
	e.settle(a, epoch, nil, func(c *anchored) bool { return over[c.Stream] && c.caller <= epoch && epoch >= a.floor })
}

func (e *egress) serveResume(rw http.ResponseWriter, req *http.Request) {
	id, epoch := caller(req)
	tunnel.Serve(rw, tunnel.Switching, func(accept tunnel.Accepter) error {
		e.mu.Lock()
		a := e.actorLocked(id)
		c := a.conns[req.PathValue("stream")]
		if c == nil || epoch < max(c.caller, a.floor) || c.isStopped() {
			e.mu.Unlock()
			return tunnel.ErrReset
		}
		if err := c.far.sites.narrow(req.Header.Values(tunnel.SiteHeader)); err != nil {
			c.stop(fmt.Errorf("%w: %w", errOtherSite, err))
			e.mu.Unlock()
			return tunnel.ErrReset
		}
		c.caller = epoch
		served := c.conn
		e.mu.Unlock()
		return served.answer(served.stopped, accept)
	})
}

// A farSocket gets a bulkWindow once it has shown that it needs one, if its actor may have another.
type farSocket struct {
	*socket
	actor    *egressActor
	bulk     bool
	retiring *atomic.Pointer[time.Duration]
	sites    *siteCheck
	dialogue
}

func (f *farSocket) Discard(offset uint64) error {
	if offset > usualWindow && !f.bulk {
		if f.bulk = f.actor.bulk.Add(1) <= maxBulk && f.boundFar(bulkWindow) == nil; !f.bulk {
			f.actor.bulk.Add(-1)
		}
	}
	return f.socket.Discard(offset)
}
