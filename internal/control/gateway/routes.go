package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/wire"
)

// A route is what was last heard of an actor. It is replaced, never changed.
type route struct {
	tokens      map[uint32]string
	tenant      string
	rest        string
	sandboxHash []byte
	// place is where it last ran, or nil.
	place    *place
	replaced chan struct{}
	// asleep says that a request should wake it. However many call wake, one call is under way.
	asleep bool
	wake   func()
	// epoch is the last in which it has run.
	epoch uint64
}

// waker returns a function that has the leader wake an actor. The news comes as a route.
func (g *gateway) waker(ctx context.Context, id string) func() {
	var asking atomic.Bool
	return func() {
		if asking.Swap(true) {
			return
		}
		go func() {
			defer asking.Store(false)
			ctx, cancel := context.WithTimeout(ctx, workerTimeout)
			defer cancel()
			if _, err := g.control.Locate(ctx, connect.NewRequest(&v1.LocateRequest{Id: id})); err != nil {
				slog.Debug("wake an actor", "id", id, "error", err) // The requests that still wait ask again.
			}
		}()
	}
}

// askLeader returns what the leader says at once of a port: nil if its actor runs, errNoRoute if there is no such port, or else another error.
// Anyone can cause the question, so only a few are asked at a time.
func (g *gateway) askLeader(ctx context.Context, t wire.Port) error {
	const maxAsking, timeout = 16, time.Second
	defer g.asking.Add(-1)
	if g.asking.Add(1) > maxAsking {
		return errors.New("too many questions are under way")
	}
	call, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	res, err := g.control.Locate(call, connect.NewRequest(&v1.LocateRequest{Id: t.Actor, Pending: true}))
	switch {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return errNoRoute
	case err != nil:
		if ctx.Err() == nil {
			g.controllers.Rotate()
		}
		return err
	case res.Msg.Route != nil && !(&route{tokens: res.Msg.Route.Tokens}).admits(t):
		return errNoRoute
	case res.Msg.Rest != "":
		return errors.New("the actor is " + res.Msg.Rest) // Its route tells whether it wakes.
	}
	return nil
}

// owner returns who takes places for an actor. Until its route is known that is one tenant for all, which has no valid name.
func (g *gateway) owner(id string) fair.Owner {
	if r := g.route(id); r != nil {
		return fair.Owner{Tenant: r.tenant, Name: id}
	}
	return fair.Owner{Tenant: "?", Name: id}
}

func (g *gateway) route(id string) *route {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.routes[id]
}

// watch keeps the routes up to date.
func (g *gateway) watch(ctx context.Context, config Config) {
	for warned := false; ctx.Err() == nil; {
		began := time.Now()
		err := g.watchOnce(ctx, config)
		if warned = warned && time.Since(began) < time.Minute; !warned && ctx.Err() == nil {
			warned = true
			slog.Warn("routing on what is known until a controller answers", "error", err)
		}
		g.controllers.Rotate()
		_ = timers.Sleep(ctx, 50*time.Millisecond)
	}
}

// watchOnce dials anew, so that it reaches a controller that lives. A silent one may have died together with a worker, and would delay the news of that.
func (g *gateway) watchOnce(ctx context.Context, config Config) error {
	const longestSilence = time.Second
	controllers, err := rpc.NewControllers(config.Identity, config.Controllers)
	if err != nil {
		return err
	}
	defer controllers.Drop()
	call, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(3*longestSilence, cancel)
	defer silence.Stop()
	stream, err := stetv1connect.NewControlServiceClient(controllers, rpc.ControllersURL).WatchRoutes(call, connect.NewRequest(&v1.WatchRoutesRequest{}))
	if err != nil {
		return err
	}
	defer stream.Close()
	defer g.watching.Store(false)
	for seen := map[string]bool{}; stream.Receive(); {
		silence.Stop()
		g.mu.Lock()
		for _, r := range stream.Msg().Routes {
			if g.applyLocked(ctx, r); seen != nil {
				seen[r.Id] = true
			}
		}
		if stream.Msg().Complete {
			for id := range g.routes {
				if !seen[id] {
					g.applyLocked(ctx, &v1.Route{Id: id})
				}
			}
			seen = nil
			g.loaded.Store(true)
			g.watching.Store(true)
			g.forgetWorkersLocked()
		}
		g.mu.Unlock()
		silence.Reset(longestSilence)
	}
	return stream.Err()
}

func (g *gateway) applyLocked(ctx context.Context, r *v1.Route) {
	next := &route{tokens: r.Tokens, tenant: r.Tenant, sandboxHash: r.SandboxHash, rest: r.Rest, replaced: make(chan struct{}), asleep: r.Asleep, epoch: r.Epoch}
	if r.Asleep {
		next.wake = g.waker(ctx, r.Id)
	}
	at := tunnel.Instance{Address: r.Address, ID: r.Id, Epoch: r.Epoch}
	var retired *place
	if old := g.routes[r.Id]; old != nil {
		close(old.replaced)
		// With no address the last one is still the best guess: the leader may only be cut off from that worker.
		// A worker's news may also be ahead of the leader's.
		if p := old.place; p != nil && len(r.Tokens) > 0 && r.Rest == "" && (r.Address == "" || p.Instance == at || r.Epoch < p.Epoch) {
			next.place = p
		} else if p != nil {
			retired = p
			p.retire()
		}
	}
	if len(r.Tokens) == 0 {
		delete(g.routes, r.Id)
		return
	}
	if next.place == nil && r.Address != "" {
		next.place, g.workers[at.Address] = g.newPlace(ctx, at), true
		if retired != nil {
			next.place.roster = retired.roster
			go next.place.succeed(retired)
		}
	}
	g.routes[r.Id] = next
}

// announce keeps telling the leader that this gateway is ready. It fails only if the leader is too old.
func (g *gateway) announce(ctx context.Context, config Config) error {
	for ctx.Err() == nil {
		pause := 50 * time.Millisecond
		if g.loaded.Load() {
			call, cancel := context.WithTimeout(ctx, 2*time.Second)
			res, err := g.control.Announce(call, connect.NewRequest(&v1.AnnounceRequest{
				Address: config.URL, PeerAddress: config.PeerAdvertise, Origins: g.origins.pattern(), Unreachable: g.reach.unreachable(),
				Version: uint32(version.Current),
			}))
			cancel()
			if pause = time.Second; connect.CodeOf(err) == connect.CodeAlreadyExists {
				slog.Error("the cluster does not list this gateway, and gives no URLs that lead to it", "error", err)
				pause = 10 * time.Second
			} else if err != nil {
				pause = 200 * time.Millisecond
			} else if err := version.Admit("the leader", res.Msg.LeaderVersion); err != nil {
				return err
			} else {
				for _, address := range res.Msg.Suspects {
					g.doubt(address)
				}
			}
		}
		_ = timers.Sleep(ctx, pause)
	}
	return nil
}
