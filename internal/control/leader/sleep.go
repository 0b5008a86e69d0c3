package leader

import (
	"context"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// fellAsleep reports whether an actor is suspended only because it was idle.
func fellAsleep(r placement.Record) bool {
	return r.Phase == placement.Suspended && r.Spec.IdleAfter > 0 && r.Rest() == spec.Asleep
}

// wakesOnUse reports whether an actor is suspended until somebody wants it. No use ends an expiry, or starts a stopped lifetime.
func (t *Term) wakesOnUse(v placement.View) bool {
	return v.Phase == placement.Suspended && v.Spec.IdleAfter > 0 && !t.Expired(v.Spec) && (v.Rest() != spec.Kept || v.Spec.Lifetime == 0)
}

// wakeLocked is the step of a watch that resumes an actor that is asleep, and ends once the actor is [Callable].
func (t *Term) wakeLocked(v placement.View) (bool, error) {
	if !t.wakesOnUse(v) {
		return Callable(v)
	}
	if !v.Busy {
		Tx{State{t, time.Since(t.start)}}.Note(v.ID, feed.Wake, feed.Itself)
		t.sched.Resume(v.ID)
	}
	return false, nil
}

// AwaitAwake resumes an actor that is asleep, and returns once it is [Callable].
func (t *Term) AwaitAwake(ctx context.Context, id string) (placement.View, error) {
	return t.Await(ctx, id, t.wakeLocked)
}

// Doze implements the API. The worker asks again for as long as the actor stays idle.
func (rs Routes) Doze(ctx context.Context, req *connect.Request[v1.DozeRequest]) (*connect.Response[v1.DozeResponse], error) {
	if err := rs.t.Informed(ctx); err != nil {
		return nil, err
	}
	mayDoze := func(v placement.View) bool {
		return v.Phase == placement.Running && v.State == placement.StateRunning && v.Node == caller.Of(ctx).Node && v.Spec.IdleAfter > 0
	}
	v, _ := rs.t.Actor(req.Msg.Id)
	if !mayDoze(v) {
		return connect.NewResponse(&v1.DozeResponse{}), nil
	}
	if at := rs.t.Expiry(time.Duration(req.Msg.WakeAfterMs) * time.Millisecond); !at.Equal(v.Spec.WakeAt) {
		if err := rs.t.setWake(ctx, v.ID, at, req.Msg, mayDoze); err != nil {
			return nil, err
		}
	}
	err := rs.t.Request(ctx, v.ID, func(_ Tx, v placement.View) (*placement.Request, error) {
		if !mayDoze(v) {
			return nil, nil
		}
		return rs.t.sched.Doze(v.ID), nil
	})
	return connect.NewResponse(&v1.DozeResponse{}), err
}

// setWake stores when an actor must run again, if that is still needed when its turn comes. In its head, that outlives the index.
func (t *Term) setWake(ctx context.Context, id string, at time.Time, req *v1.DozeRequest, needed func(placement.View) bool) error {
	end, err := t.Heads.Take(ctx, id)
	if err != nil {
		return err
	}
	defer end()
	if v, _ := t.Actor(id); !needed(v) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	h, err := t.config.Repo.Heads.Respec(ctx, id, func(h heads.Head) (spec.Actor, error) {
		a := t.Heads.Spec(h)
		a.WakeAt, a.Quiet, a.Punctual = at, time.Duration(req.QuietMs)*time.Millisecond, nil
		for _, ms := range req.PunctualMs {
			a.Punctual = append(a.Punctual, time.Duration(ms)*time.Millisecond)
		}
		return a, nil
	})
	if err == nil {
		t.Update(func(tx Tx) { tx.Respec(id, h.Spec) })
	}
	return err
}

// wakeTime returns when an actor that has fallen asleep is to be woken, or zero.
func wakeTime(r placement.Record) time.Time {
	if r.Phase != placement.Suspended || r.Paused {
		return time.Time{}
	}
	return r.Spec.WakeAt
}
