package controller

import (
	"context"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/placement"
)

// asleep reports whether an actor is suspended until somebody wants it.
func asleep(v placement.View) bool { return v.Phase == placement.Suspended && v.Spec.IdleAfter > 0 }

// wakeLocked is the step of a watch that resumes an actor that is asleep, and ends once the actor has settled.
func (t *term) wakeLocked(v placement.View) (bool, error) {
	if !asleep(v) {
		return settled(v)
	}
	if !v.Busy {
		t.sched.Resume(v.ID)
	}
	return false, nil
}

// Doze implements the API. The worker asks again for as long as the actor stays idle.
func (t *term) Doze(ctx context.Context, req *connect.Request[v1.DozeRequest]) (*connect.Response[v1.DozeResponse], error) {
	if err := t.informed(ctx); err != nil {
		return nil, err
	}
	err := t.request(ctx, req.Msg.Id, func(v placement.View) (*placement.Request, error) {
		if v.Phase != placement.Running || v.State != placement.StateRunning || v.Node != callerOf(ctx).node || v.Spec.IdleAfter == 0 {
			return nil, nil
		}
		return t.sched.Doze(v.ID), nil
	})
	return connect.NewResponse(&v1.DozeResponse{}), err
}
