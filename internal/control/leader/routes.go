package leader

import (
	"cmp"
	"context"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
)

// routesPerMessage also bounds how long a watcher holds the lock.
const routesPerMessage = 500

// routesPulse is the longest that a stream of routes stays silent.
const routesPulse = 250 * time.Millisecond

// A routeWatcher is a gateway's stream. The term's lock guards changed.
type routeWatcher struct {
	changed map[string]bool
	wake    chan struct{}
}

// Routes tells gateways and controllers where actors run. It wakes those that are wanted, and puts idle ones to sleep.
type Routes struct{ t *Term }

// Routes returns those of the term.
func (t *Term) Routes() Routes { return Routes{t} }

// WatchRoutes implements the API.
func (rs Routes) WatchRoutes(ctx context.Context, _ *connect.Request[v1.WatchRoutesRequest], stream *connect.ServerStream[v1.WatchRoutesResponse]) error {
	// wait shows the gateway that this leader lives, until c is ready.
	wait := func(c <-chan struct{}) error {
		for {
			select {
			case <-c:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(routesPulse):
				if err := stream.Send(&v1.WatchRoutesResponse{}); err != nil {
					return err
				}
			}
		}
	}
	if err := cmp.Or(wait(rs.t.warm), wait(rs.t.usable)); err != nil {
		return err
	}
	w := &routeWatcher{changed: map[string]bool{}, wake: make(chan struct{}, 1)}
	var queue []string
	var whole bool // The queue has held every actor.
	list := func(time.Duration) { whole, queue = chans.IsClosed(rs.t.indexed), rs.t.sched.Page("", math.MaxInt32) }
	rs.t.look(func(now time.Duration) { rs.t.watchers[w] = true; list(now) })
	defer rs.t.look(func(time.Duration) { delete(rs.t.watchers, w) })
	for complete := false; ; {
		n := min(len(queue), routesPerMessage)
		res := &v1.WatchRoutesResponse{Complete: !complete && whole && n == len(queue)}
		var views []placement.View
		rs.t.look(func(now time.Duration) {
			for _, id := range queue[:n] {
				v, _ := rs.t.sched.View(now, id)
				v.ID = id
				views = append(views, v)
			}
		})
		for _, v := range views {
			res.Routes = append(res.Routes, rs.routeOf(v))
		}
		if err := stream.Send(res); err != nil {
			return err
		}
		for queue, complete = queue[n:], complete || res.Complete; len(queue) == 0 && complete == whole; {
			if err := wait(w.wake); err != nil {
				return err
			}
			rs.t.look(func(now time.Duration) {
				if !whole && chans.IsClosed(rs.t.indexed) {
					list(now)
				}
				for id := range w.changed {
					queue = append(queue, id)
				}
				w.changed = map[string]bool{}
			})
		}
	}
}

func (rs Routes) routeOf(v placement.View) *v1.Route {
	r := &v1.Route{Id: v.ID, Address: cmp.Or(v.Address, v.Holder), Epoch: v.Epoch, Tokens: map[uint32]string{}, Asleep: rs.t.wakesOnUse(v), Tenant: spec.Tenant(v.Spec.Name)}
	if v.Phase == placement.Suspended || v.Phase == placement.Exited {
		r.Rest = string(v.Phase)
	}
	if name := spec.Bare(v.Spec.Name); strings.HasPrefix(name, address.SandboxPrefix) && len(v.Spec.Ports) > 0 {
		r.SandboxHash = address.NewSandboxID(name, v.ID, sandboxSecret(v.Spec)).Hash()
	}
	if v.State != placement.StateRemoving {
		for _, port := range v.Spec.Ports {
			r.Tokens[uint32(port)] = portToken(v.Spec.URLSecret, port)
		}
	}
	return r
}

// Locate implements the API.
func (rs Routes) Locate(ctx context.Context, req *connect.Request[v1.LocateRequest]) (*connect.Response[v1.LocateResponse], error) {
	var v placement.View
	var err error
	if v.ID = req.Msg.Id; v.ID == "" {
		v, err = rs.t.Lookup(ctx, req.Msg.Name)
	} else {
		err = rs.t.InformedOf(ctx, v.ID)
	}
	if err != nil {
		return nil, err
	}
	wait := rs.t.Await
	if req.Msg.Attached || req.Msg.Pending && !req.Msg.Impatient { // A reader's stream outlasts a slow start.
		wait = rs.t.Watch
	}
	v, err = wait(ctx, v.ID, func(v placement.View) (bool, error) {
		if req.Msg.Pending {
			done, err := Callable(v)
			return done || waitsToRun(v), err
		}
		if req.Msg.Attached && v.Paused {
			return Callable(v)
		}
		return rs.t.wakeLocked(v)
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, cmp.Or(rs.t.Sync(ctx), err) // A leader that has been replaced would not know of a new actor.
	}
	res := &v1.LocateResponse{Id: v.ID, Address: v.Address, Epoch: v.Epoch, Route: rs.routeOf(v), Age: AgeOf(v)}
	if req.Msg.Gateway {
		res.Gateway = rs.t.Members.Gateway().Peer
	}
	if !Serves(v) {
		if res.Rest = string(v.State); waitsToRun(v) {
			res.Rest = string(placement.StatePending)
		}
		if req.Msg.Reader && err == nil {
			res.Reader, err = rs.reader(ctx, v)
			if err == nil && caller.Of(ctx).Role != pki.Gateway {
				rs.t.Heads.lend(ctx, v.ID, res.Reader)
			}
		}
	}
	return connect.NewResponse(res), err
}

// reader returns the address of a worker that can open an actor's saved files. It waits for one that restarts, or has yet to find this leader.
func (rs Routes) reader(ctx context.Context, v placement.View) (address string, err error) {
	for began := time.Now(); ; {
		var expected bool
		rs.t.look(func(now time.Duration) {
			address, err = rs.t.sched.Reader(now)
			expected = err != nil && rs.t.sched.ExpectsWorker(now)
		})
		if err == nil {
			return address, nil
		}
		if !expected || time.Since(began) > 2*lease.TTL {
			return "", rpc.Errorf(connect.CodeFailedPrecondition, "%s is %s, and %w", v.Spec.Name, v.State, err)
		}
		if err := timers.Sleep(ctx, again); err != nil {
			return "", err
		}
	}
}

// waitsToRun reports whether no start of an actor is under way that is worth waiting for.
func waitsToRun(v placement.View) bool {
	return v.State == placement.StatePending || v.State == placement.StateStarting && v.Unrestorable
}

// AgeOf returns for how long an actor has existed, or nil if only a wall clock could tell.
func AgeOf(v placement.View) *durationpb.Duration {
	if v.Created == v.Created.Round(0) { //nolint:staticcheck // Only == tells that it has no monotonic reading, as when it comes from the index.
		return nil
	}
	return durationpb.New(time.Since(v.Created))
}
