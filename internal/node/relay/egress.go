package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/inject"
	"github.com/stet-run/stet/internal/node/network"
)

const (
	// DefaultStopTimeout is how long an egress node that is asked to stop waits for its connections.
	DefaultStopTimeout = 5 * time.Minute
	// connectTime is how long it waits for a far end to answer.
	connectTime = 10 * time.Second
	// A far end may be a usualWindow ahead of its actor. Up to maxBulk connections of an actor that
	// have carried as much get a bulkWindow. So an actor that stops reading holds little of the node's memory.
	usualWindow, bulkWindow, maxBulk = tunnel.Window, 8 << 20, 4
	// rememberFor is how long the epoch of an actor without connections is kept. Every lease has ended by then.
	rememberFor = time.Minute
)

// EgressConfig describes one egress node.
type EgressConfig struct {
	// Listen is the host:port to bind, unless Listener is set.
	Listen   string
	Listener net.Listener
	Identity *pki.Identity
	// Controllers are the host:port addresses at which it learns of revoked workers, and of instances that have ended.
	Controllers []string
	// Dir, unless empty, keeps the revocations from one run to the next.
	Dir string
	// Dial, if not nil, connects in place of this host.
	Dial func(ctx context.Context, to netip.AddrPort) (net.Conn, error)
	// StopTimeout is 0 for the default.
	StopTimeout time.Duration
}

// An egress makes actors' connections from an address that outlives their workers.
type egress struct {
	EgressConfig
	// ctx ends once it has stopped waiting for its connections, and stopping when it begins to.
	ctx, stopping context.Context
	node          *Node            // has no holder
	controllers   *rpc.Controllers // or nil
	injector      *inject.Injector // nil without controllers
	retained      tunnel.RetentionPool
	counts        egressCounts
	// retiring is set once a node that is stopping lets no further request begin, to the silence that shows the end of all replies.
	retiring atomic.Pointer[time.Duration]

	mu     sync.Mutex
	actors map[string]*egressActor
}

// An egressActor is what an egress node knows of an actor.
type egressActor struct {
	// floor is an epoch before which all instances are dead, with their connections.
	floor     uint64
	conns     map[string]*anchored
	bulk      atomic.Int32
	retention *tunnel.Retention
	// settling is taken before egress.mu.
	settling sync.Mutex
	// idle is when its last connection ended.
	idle time.Time
}

// RunEgress serves workers until ctx ends, and then lets its connections finish.
func RunEgress(ctx context.Context, config EgressConfig) (err error) {
	if id := config.Identity; id == nil || id.Role != pki.Egress {
		return errors.New("an egress node needs a certificate of role egress")
	}
	if config.Listener == nil {
		if config.Listener, err = net.Listen("tcp", config.Listen); err != nil {
			return err
		}
	}
	if config.Dial == nil {
		config.Dial = dialFromHost
	}
	lasting, stop := context.WithCancelCause(tunnel.WithRoom(context.WithoutCancel(ctx), tunnel.FreeRoom))
	e := &egress{EgressConfig: config, ctx: lasting, stopping: ctx, node: &Node{}, actors: map[string]*egressActor{}}
	e.node.places.Total = fair.OpenFiles() * 3 / 8 // Each takes two.
	e.node.backlogs = tunnel.Backlogs(fair.Memory() / 4)
	e.retained.Size = fair.Memory() / 4
	config.Identity.RememberRevocations(config.Dir)
	go rpc.WatchRevocations(lasting, config.Identity, config.Controllers)
	if controllers, err := rpc.NewControllers(config.Identity, config.Controllers); err == nil { // Otherwise that watch says so.
		defer controllers.Drop()
		e.controllers = controllers
		if err := e.openInjector(); err != nil {
			stop(err)
			return err
		}
		go e.watchOrphans(controllers)
		go e.announce(controllers)
	}
	mux := http.NewServeMux()
	for pattern, serve := range map[string]http.HandlerFunc{
		tunnel.ConnectPattern: e.serveConnect, tunnel.ForwardPattern: e.serveResume, tunnel.ReadyPattern: e.serveReady,
		tunnel.DismissPattern: e.serveDismiss, tunnel.AdoptPattern: e.serveAdopt, tunnel.ForgetPattern: e.serveForget,
		tunnel.DoomedPattern: e.serveDoomed, tunnel.InjectPattern: e.serveConnect,
	} {
		mux.Handle(pattern, rpc.Only(serve, pki.Worker))
	}
	e.monitor(mux)
	go func() {
		for timers.Sleep(ctx, rememberFor) == nil {
			e.count()
		}
		slog.Info("stopping once its connections have ended", "connections", e.count())
		for began, limit := time.Now(), cmp.Or(config.StopTimeout, DefaultStopTimeout); (e.count() > 0 || e.awaitsCommit()) && time.Since(began) < limit; {
			if time.Since(began) > limit/2 {
				e.retiring.Store(new(limit / quietShare))
			}
			time.Sleep(50 * time.Millisecond)
		}
		stop(reason("its egress node has stopped"))
	}()
	err = rpc.Serve(lasting, cork.UnderListener(config.Listener), config.Identity.ServerTLS(pki.Worker, pki.Controller, pki.Monitor), rpc.Vet(config.Identity, mux))
	for stop(reason("its egress node has failed")); e.count() > 0; { // Both ends of each are being told.
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

// dialFromHost leaves the policy to the worker, except for what only this host can know.
func dialFromHost(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	anywhere := network.Config{Allow: []netip.Prefix{netip.PrefixFrom(netip.IPv4Unspecified(), 0)}}
	if own, err := network.IsOwn(nil, to.Addr()); err != nil || own || !anywhere.Permits(to.Addr()) {
		return nil, cmp.Or(err, fmt.Errorf("actors may not reach %v", to))
	}
	return network.DialFrom(ctx, nil, "tcp", to)
}

// count returns the number of connections, and forgets the actors that have long had none.
func (e *egress) count() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	for id, a := range e.actors {
		if len(a.conns) == 0 && time.Since(a.idle) > rememberFor {
			delete(e.actors, id)
		}
	}
	return e.node.places.Used()
}

// awaitsCommit reports whether a failover could ask for a durable stream, although that may have ended.
func (e *egress) awaitsCommit() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, a := range e.actors {
		for _, c := range a.conns {
			if c.anchor.Mode() == tunnel.Durable {
				return true
			}
		}
	}
	return false
}

func (e *egress) actorLocked(id string) *egressActor {
	if e.actors[id] == nil {
		e.actors[id] = &egressActor{conns: map[string]*anchored{}, retention: e.retained.Share(), idle: time.Now()}
	}
	return e.actors[id]
}

func (e *egress) serveReady(rw http.ResponseWriter, _ *http.Request) {
	if e.stopping.Err() != nil {
		rw.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (e *egress) serveConnect(rw http.ResponseWriter, req *http.Request) {
	id, epoch := caller(req)
	tunnel.Serve(rw, tunnel.Switching, func(accept tunnel.Accepter) error {
		to, err := netip.ParseAddrPort(req.PathValue("to"))
		switch {
		case err != nil:
			return tunnel.ErrRefused
		case e.stopping.Err() != nil:
			return ErrLater
		}
		if _, admitted := e.admit(id, epoch, req.URL.Query().Has(tunnel.Heirless), nil); !admitted {
			return tunnel.ErrReset
		}
		dial, crowded := farDialer(e.dialPlain), tunnel.ErrRefused // The actor then connects directly.
		if _, worker := pki.Peer(req.TLS); req.Pattern == tunnel.InjectPattern {
			dial, crowded = e.dialInjecting(worker), tunnel.ErrCrowded
		}
		c, err := e.connect(req.Context(), dial, crowded, req.Header.Get(tunnel.TenantHeader), req.Header.Values(tunnel.SiteHeader), record{Role: forwarded, Stream: req.Header.Get(tunnel.StreamHeader), Actor: id, Epoch: epoch, Remote: to})
		if err != nil {
			return err
		}
		return c.answer(c.stopped, accept)
	})
}

func caller(req *http.Request) (id string, epoch uint64) {
	epoch, _ = strconv.ParseUint(req.PathValue("epoch"), 10, 64) // No stream is for epoch 0.
	return req.PathValue("id"), epoch
}

func (e *egress) connect(ctx context.Context, dial farDialer, crowded error, tenant string, sites []string, r record) (_ *conn, err error) {
	owner := fair.Owner{Tenant: tenant, Name: r.Actor}
	free := e.node.places.TryFor(owner)
	if free == nil {
		e.counts.refused.Add(1)
		return nil, crowded
	}
	defer func() {
		if err != nil {
			free()
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, connectTime)
	defer cancel()
	far, link, err := dial(ctx, owner, r.Remote)
	if err != nil {
		return nil, err
	}
	fd, err := release(far)
	if err != nil {
		return nil, err
	}
	c, err := e.node.newConn(r, fd)
	if err != nil {
		return nil, err
	}
	c.socket.behind = link
	e.mu.Lock()
	defer e.mu.Unlock()
	a := e.actorLocked(r.Actor)
	if err := c.socket.boundFar(usualWindow); err != nil || r.Epoch < a.floor || a.conns[r.Stream] != nil {
		c.close(false)
		return nil, cmp.Or(err, tunnel.ErrReset)
	}
	c.free, c.socket.seeks = free, c.socket.seek(0) == nil
	made := &anchored{conn: c, caller: r.Epoch, owner: owner, far: &farSocket{socket: c.socket, actor: a, retiring: &e.retiring, sites: newSiteCheck(sites)}}
	made.anchor, a.conns[r.Stream] = tunnel.NewAnchor(made.far, a.retention), made
	e.serveLocked(a, made, patience)
	return made.conn, nil
}
