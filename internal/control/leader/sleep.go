package leader

import (
	"context"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/placement"
)

// asleep reports whether an actor is suspended until somebody wants it.
func asleep(v placement.View) bool { return v.Phase == placement.Suspended && v.Spec.IdleAfter > 0 }

// wakeLocked is the step of a watch that resumes an actor that is asleep, and ends once the actor has settled.
func (t *Term) wakeLocked(v placement.View) (bool, error) {
	if !asleep(v) {
		return Settled(v)
	}
	if !v.Busy {
		t.sched.Resume(v.ID)
	}
	return false, nil
}

// AwaitAwake resumes an actor that is asleep, and returns once it has settled.
func (t *Term) AwaitAwake(ctx context.Context, id string) (placement.View, error) {
	return t.Watch(ctx, id, t.wakeLocked)
}

// Doze implements the API. The worker asks again for as long as the actor stays idle.
func (rs Routes) Doze(ctx context.Context, req *connect.Request[v1.DozeRequest]) (*connect.Response[v1.DozeResponse], error) {
	if err := rs.t.Informed(ctx); err != nil {
		return nil, err
	}
	err := rs.t.Request(ctx, req.Msg.Id, func(_ Tx, v placement.View) (*placement.Request, error) {
		if v.Phase != placement.Running || v.State != placement.StateRunning || v.Node != caller.Of(ctx).Node || v.Spec.IdleAfter == 0 {
			return nil, nil
		}
		return rs.t.sched.Doze(v.ID), nil
	})
	return connect.NewResponse(&v1.DozeResponse{}), err
}
