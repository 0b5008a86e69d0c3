package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/status"
)

// overviewPerNode is how long an overview is used again for each node, which bounds the calls a second that it causes.
const overviewPerNode = 2 * time.Millisecond

// An overviews answers however many callers from one round of questions to the workers.
type overviews struct {
	term      *leader.Term
	clients   *peer.Clients
	describer describeService
	fleet     nodeService
	building  sync.Mutex // Guards the rest.
	last      *v1.OverviewResponse
	until     time.Time
}

// Overview implements the API.
func (svc *overviews) Overview(ctx context.Context, _ *connect.Request[v1.OverviewRequest]) (*connect.Response[v1.OverviewResponse], error) {
	asked := time.Now()
	svc.building.Lock()
	defer svc.building.Unlock()
	if asked.After(svc.until) {
		res, err := svc.overview(ctx)
		if err != nil {
			return nil, err
		}
		svc.last, svc.until = res, time.Now().Add(time.Duration(len(res.Nodes))*overviewPerNode)
	}
	return connect.NewResponse(svc.last), nil
}

func (svc *overviews) overview(ctx context.Context) (*v1.OverviewResponse, error) {
	nodes, err := svc.fleet.nodes(ctx)
	if err != nil {
		return nil, err
	}
	res := &v1.OverviewResponse{States: map[string]uint32{}, Risk: &v1.Risk{}}
	svc.term.Read(func(s leader.State) {
		res.Risk.Unrestorable = uint32(s.Unrestorable())
		short := s.Shortage()
		res.MemoryMissingBytes, res.ZoneMemoryMissingBytes = short.Pending, short.Zones
		for state, count := range s.Census() {
			if count > 0 {
				res.States[string(state)] = uint32(count)
			}
		}
	})
	res.Actors = svc.describer.describe(ctx, svc.heldUp(res.States)...)
	res.Uncounted = max(res.States[string(placement.StateUnreachable)], maxPage) - maxPage
	for _, a := range res.Actors {
		a.Urls, a.Origins, a.Spec, a.SandboxSecret = nil, nil, nil, ""
	}

	heldUp, answered := slices.Clone(res.Actors), map[string]bool{}
	res.Actors = status.Worst(res.Actors)
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(128)
	for _, n := range nodes {
		entry := &v1.NodeOverview{Node: n.Node}
		if res.Nodes = append(res.Nodes, entry); n.Role != string(pki.Worker) || n.State == "down" || n.State == "unreachable" {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, describeTimeout)
			defer cancel()
			worker := stetv1connect.NewOverviewServiceClient(svc.clients.Workers, "https://"+n.Address)
			if part, err := worker.Overview(ctx, connect.NewRequest(&v1.OverviewRequest{})); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answered[n.Name] = true
				entry.Risk, res.Risk = part.Msg.Risk, status.Add(res.Risk, part.Msg.Risk)
				res.Actors = status.Worst(append(res.Actors, part.Msg.Actors...))
			}
			return nil
		})
	}
	_ = group.Wait() // A worker that does not answer is shown without figures.
	for _, a := range heldUp {
		switch {
		case a.State != string(placement.StateUnreachable) || answered[a.Node]:
		case a.GenerationUnknown:
			res.Uncounted++
		default:
			res.Risk = status.Add(res.Risk, status.RiskOf(a))
		}
	}
	return res, ctx.Err()
}

// heldUp returns some of the actors that wait to run, and up to a page of those that cannot be reached. It looks for no more than states counts.
func (svc *overviews) heldUp(states map[string]uint32) (views []placement.View) {
	want := map[placement.State]uint32{
		placement.StatePending:     min(states[string(placement.StatePending)], status.MaxActors),
		placement.StateUnreachable: min(states[string(placement.StateUnreachable)], maxPage),
	}
	// A page at a time, so that renewals of leases do not wait.
	for after, more := "", true; more && want[placement.StatePending]+want[placement.StateUnreachable] > 0; {
		svc.term.Read(func(s leader.State) {
			page := s.Page(after, maxPage)
			for _, id := range page {
				v, _ := s.Actor(id)
				if after = v.Spec.Name; want[v.State] > 0 {
					views = append(views, v)
					want[v.State]--
				}
			}
			more = len(page) == maxPage
		})
	}
	return views
}
