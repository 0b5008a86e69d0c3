package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/controller/ledger"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
)

// An updateService changes the spec of an actor that exists.
type updateService struct{ describe describeService }

// Update implements the API.
func (svc updateService) Update(ctx context.Context, req *connect.Request[v1.UpdateRequest]) (*connect.Response[v1.UpdateResponse], error) {
	t := svc.describe.term
	if req.Msg.Shared != nil && callerOf(ctx).role == tenantRole {
		return nil, rpc.Errorf(connect.CodePermissionDenied, "a tenant may not share an actor: use an admin bundle")
	}
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.UpdateResponse, error) {
		id, err := try.subject(ctx, req.Msg.Name)
		if err == nil {
			err = try.mark(ctx, ledger.Mark{Actor: id})
		}
		if err == nil {
			err = t.respec(ctx, id, func(a spec.Actor) (spec.Actor, error) { return updated(a, req.Msg) })
		}
		if err != nil {
			return nil, err
		}
		var v placement.View
		t.look(func(now time.Duration) { v, _ = t.sched.View(now, id) })
		a, err := svc.describe.conclude(ctx, v)
		return &v1.UpdateResponse{Actor: a}, err
	})
}

func updated(a spec.Actor, m *v1.UpdateRequest) (spec.Actor, error) {
	a.Ports = withPorts(a.Ports, m.Publish)
	if m.Lifetime != nil {
		a.Lifetime = m.Lifetime.AsDuration()
		a.Expires = expiry(a.Lifetime)
	}
	if m.Shared != nil {
		a.Shared = *m.Shared
	}
	if a.Shared && spec.Tenant(a.Name) != "" {
		return a, rpc.Errorf(connect.CodeFailedPrecondition, "%s is a tenant's: only the default tenant's actors can be shared", a.Name)
	}
	bare := a
	bare.Name = spec.Bare(a.Name)
	if err := bare.Validate(); err != nil {
		return a, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return a, nil
}

func withPorts(ports []int, more []uint32) []int {
	ports = slices.Clone(ports)
	for _, port := range more {
		ports = append(ports, int(port))
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}

// respec changes the head and then the index. Changes of one actor take turns, so that the two end up the same.
func (t *term) respec(ctx context.Context, id string, change func(spec.Actor) (spec.Actor, error)) error {
	end, err := t.headTurns.take(ctx, id)
	if err != nil {
		return err
	}
	defer end()
	// The swap may land whether or not the caller stays.
	swap, cancel := context.WithTimeout(t.ctx, storeTimeout)
	defer cancel()
	h, err := t.repo.Respec(swap, id, change)
	if errors.Is(err, snapshot.ErrNotFound) {
		return rpc.Errorf(connect.CodeNotFound, "the actor has been removed")
	}
	if err == nil {
		t.do(func(time.Duration) { t.sched.Respec(id, h.Spec) })
	}
	return err
}
