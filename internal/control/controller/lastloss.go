package controller

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
)

// Losses implements the API.
func (svc describeService) Losses(ctx context.Context, req *connect.Request[v1.LossesRequest]) (*connect.Response[v1.LossesResponse], error) {
	// lostOn has the actors to look at, and the worker whose loss counts, or "" for any.
	lostOn := map[[2]string]bool{}
	if req.Msg.Name != "" || callerOf(ctx).role == tenantRole {
		v, err := svc.lookup(ctx, req.Msg.Name)
		if err != nil {
			return nil, err
		}
		lostOn[[2]string{v.ID, ""}] = true
	} else {
		svc.look(func(time.Duration) {
			for _, node := range req.Msg.Nodes {
				for id := range svc.strays.since(node, time.Now().Add(-patience)) {
					lostOn[[2]string{id, node}] = true
				}
			}
		})
	}
	res := &v1.LossesResponse{}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for key := range lostOn {
		group.Go(func() error {
			h, err := svc.headOf(ctx, key[0])
			if errors.Is(err, snapshot.ErrNotFound) {
				return nil
			}
			for _, l := range h.Losses {
				if key[1] != "" && key[1] != l.Node {
					continue
				}
				if at := svc.dated(ctx, h.ID, l); !at.IsZero() {
					mu.Lock()
					res.Losses = append(res.Losses, &v1.LossesResponse_Loss{Age: durationpb.New(time.Since(at)), Text: describeLoss(h.Spec.Name, l), Requested: l.Requested()})
					mu.Unlock()
				}
			}
			return err
		})
	}
	return connect.NewResponse(res), group.Wait()
}

// dated returns when a loss ended, by this leader's own clock if it saw that, or else by the uptime of the successor.
// Only if neither is known does it go by another machine's wall clock, and returns zero if that is ahead.
func (svc describeService) dated(ctx context.Context, id string, l snapshot.Loss) (at time.Time) {
	var seen stray
	var v placement.View
	svc.look(func(now time.Duration) {
		seen = cmp.Or(svc.strays[l.Node], &straysOfNode{}).actors[id]
		v, _ = svc.sched.View(now, id)
	})
	if seen.epoch == l.Epoch && seen.taken {
		return seen.at
	}
	if v.Epoch == l.Epoch+1 && v.Address != "" && !l.Requested() {
		if a := svc.describe(ctx, v)[0]; a.Epoch == v.Epoch && a.Usage.GetUptime() != nil {
			return time.Now().Add(-a.Usage.Uptime.AsDuration())
		}
	}
	if l.At.Before(time.Now()) {
		at = l.At
	}
	if seen.epoch == l.Epoch && seen.at.After(at) {
		at = seen.at
	}
	return at
}
