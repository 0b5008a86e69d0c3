package controller

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/controller/ledger"
	"github.com/stet-run/stet/internal/control/placement"
)

// again is the pause before asking once more after a worker said that an actor has left.
const again = 25 * time.Millisecond

// A checkpointService saves actors on request.
type checkpointService struct{ *term }

// Checkpoint implements the API.
func (svc checkpointService) Checkpoint(ctx context.Context, req *connect.Request[v1.CheckpointRequest]) (*connect.Response[v1.CheckpointResponse], error) {
	if err := spec.ValidateLabel(req.Msg.Label); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if req.Msg.Label == "" {
		req.Msg.RequestId = "" // One more cut does no harm, and recording the call would slow it.
	}
	return once(ctx, svc.term, req.Msg, func(try *attempt) (*v1.CheckpointResponse, error) {
		id, err := try.subject(ctx, req.Msg.Name)
		if err != nil {
			return nil, err
		}
		since, err := try.baseline(ctx, id, false)
		if err == nil && req.Msg.Label != "" && try.earlier == nil { // A label keeps more in the store.
			_, err = svc.quotas.admit(ctx, spec.Tenant(req.Msg.Name))
		}
		if err != nil {
			return nil, err
		}
		if req.Msg.RequestId != "" {
			if res, err := svc.labelled(ctx, try, id, req.Msg.Label, since); res != nil || err != nil {
				return res, err
			}
		}
		return svc.checkpointSince(ctx, id, req.Msg.Label, since)
	})
}

// labelled returns the generation that has taken a label since a call's first attempt, or nil.
func (svc checkpointService) labelled(ctx context.Context, try *attempt, id, label string, since baseline) (*v1.CheckpointResponse, error) {
	h, err := svc.headOf(ctx, id)
	if err != nil {
		return nil, err
	}
	if try.earlier == nil {
		return nil, try.mark(ctx, ledger.Mark{Actor: id, Generation: h.Generation, Since: since.epoch})
	}
	for _, k := range h.Kept {
		if k.Name == label && k.Generation > try.earlier.Generation && k.CutAt.After(try.entry.At) {
			return &v1.CheckpointResponse{Generation: k.Generation, Epoch: since.epoch}, nil
		}
	}
	return nil, nil
}

// checkpointSince returns a committed generation that holds all that the actor did before the call.
func (svc checkpointService) checkpointSince(ctx context.Context, id, label string, since baseline) (*v1.CheckpointResponse, error) {
	var retries retrier
	for {
		step := settled
		if label != "" { // Only a running actor can commit a name.
			step = svc.wakeLocked
		}
		v, err := svc.watch(ctx, id, step)
		if err != nil {
			return nil, err
		}
		if v.State == placement.StateSuspended && label == "" {
			h, err := svc.headOf(ctx, id)
			if err == nil && h.Abandoned {
				return nil, rpc.Errorf(connect.CodeFailedPrecondition,
					"%s lost its worker before it was suspended, and perhaps work that came after generation %d: resume it to go on from there", v.Spec.Name, h.Generation)
			}
			return &v1.CheckpointResponse{Generation: h.Generation, Epoch: h.Epoch}, cmp.Or(err, since.check(ctx, h))
		}
		if v.State != placement.StateRunning {
			return nil, errAtRest(v.Spec.Name, v.State)
		}
		// A label must not be taken from a whole state for one that lacks the caller's work.
		if v.Epoch != since.epoch {
			if err := svc.intact(ctx, id, since); err != nil {
				return nil, err
			}
		}
		res, err := svc.worker(v.Address).Checkpoint(ctx, connect.NewRequest(&v1.CheckpointRequest{Name: id, Label: label}))
		if err == nil {
			if res.Msg.Epoch != v.Epoch {
				err = svc.intact(ctx, id, since)
			}
			return &v1.CheckpointResponse{Generation: res.Msg.Generation, Epoch: cmp.Or(res.Msg.Epoch, v.Epoch)}, err
		}
		if err := retries.after(ctx, err); err != nil {
			return nil, err
		}
	}
}

// A retrier paces the calls to an actor's worker while the actor moves. The zero value is ready.
type retrier struct {
	since, last time.Time
	pace        retry.Pace
}

// after returns nil when a call that failed with err should be made again.
func (r *retrier) after(ctx context.Context, err error) error {
	if time.Since(r.last) > patience/4 {
		r.since, r.pace = time.Now(), retry.NewPace(again, 4*again)
	}
	r.last = time.Now()
	if !rpc.Passing(err) {
		return err
	}
	if time.Since(r.since) > patience {
		return rpc.Errorf(connect.CodeDeadlineExceeded, "the actor's worker does not answer: %s", rpc.Message(err))
	}
	return r.pace.Wait(ctx)
}
