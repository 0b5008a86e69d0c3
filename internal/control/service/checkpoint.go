package service

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A checkpointService saves actors on request.
type checkpointService struct {
	term      *leader.Term
	clients   *peer.Clients
	describer describeService
	losses    lossFinder
	quotas    *quotaService
}

// Checkpoint implements the API.
func (svc checkpointService) Checkpoint(ctx context.Context, req *connect.Request[v1.CheckpointRequest]) (*connect.Response[v1.CheckpointResponse], error) {
	if err := spec.ValidateLabel(req.Msg.Label); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if req.Msg.Label == "" {
		req.Msg.RequestId = "" // One more cut does no harm, and recording the call would slow it.
	}
	repeated := true
	answer, err := once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.CheckpointResponse, error) {
		repeated = try.Earlier != nil
		id, err := subject(ctx, svc.term, try, req.Msg.Name)
		if err != nil {
			return nil, err
		}
		since, err := svc.losses.baseline(ctx, try, id, false)
		if err == nil && req.Msg.Label != "" && try.Earlier == nil { // A label keeps more in the store.
			_, err = svc.quotas.admit(ctx, spec.Tenant(req.Msg.Name))
		}
		if err != nil {
			return nil, err
		}
		// A call goes on after its caller has left, and must not then take the label from a later one that has returned.
		if req.Msg.Label != "" {
			end, err := svc.term.Requests.TakeTurn(ctx, "label "+id+" "+req.Msg.Label)
			if err != nil {
				return nil, err
			}
			defer end()
		}
		if req.Msg.RequestId == "" {
			return svc.checkpointSince(ctx, id, req.Msg.Label, since)
		}
		if res, err := svc.labelled(ctx, try, id, req.Msg.Label, since); res != nil || err != nil {
			return res, err
		}
		// The cut may be committed whether or not the caller stays, and only its worker's answer tells that it is this call's.
		lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(svc.term.Context(), cancel)()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(patience, cancel) })()
		res, err := svc.checkpointSince(lasting, id, req.Msg.Label, since)
		if err == nil {
			svc.term.Update(func(leader.Tx) {
				try.ReplaceMarkLocked(ledger.Mark{Actor: id, Generation: res.Generation, Epoch: res.Epoch, Since: since.epoch, Stored: true})
			})
		}
		return res, err
	})
	if err == nil && repeated {
		err = svc.describer.checkAcknowledged(ctx, req.Msg.Name, answer.Msg.Generation, answer.Msg.Epoch)
	}
	return answer, err
}

// labelled returns a generation that has the label and whose cut began after a call's first attempt, or nil.
func (svc checkpointService) labelled(ctx context.Context, try *request.Attempt, id, label string, since baseline) (*v1.CheckpointResponse, error) {
	if m := try.Earlier; m != nil && m.Stored {
		return &v1.CheckpointResponse{Generation: m.Generation, Epoch: m.Epoch}, nil
	}
	h, err := svc.term.Heads.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	if try.Earlier == nil {
		return nil, try.Mark(ctx, ledger.Mark{Actor: id, Generation: h.Generation, Since: since.epoch})
	}
	for _, k := range h.Kept {
		// An actor's cuts take turns, so only the very next generation can have been under way already, for another caller.
		if k.Name == label && k.Generation > try.Earlier.Generation+1 {
			h.Losses = slices.DeleteFunc(h.Losses, func(l heads.Loss) bool { return !l.Requested() && l.Generation >= k.Generation })
			return &v1.CheckpointResponse{Generation: k.Generation, Epoch: since.epoch}, since.check(ctx, h)
		}
	}
	return nil, nil
}

// checkpointSince returns a committed generation that holds all that the actor did before the call.
func (svc checkpointService) checkpointSince(ctx context.Context, id, label string, since baseline) (*v1.CheckpointResponse, error) {
	var retries request.Retrier
	for {
		var v placement.View
		var err error
		if label != "" { // Only a running actor can commit a name.
			v, err = svc.term.AwaitAwake(ctx, id)
		} else {
			v, err = svc.term.Await(ctx, id, leader.Callable)
		}
		if err != nil {
			return nil, err
		}
		if v.State == placement.StateSuspended && label == "" {
			h, err := svc.term.Heads.Get(ctx, id)
			if err == nil && h.Abandoned {
				return nil, rpc.Errorf(connect.CodeFailedPrecondition,
					"%s lost its worker before it was suspended, and perhaps work that came after generation %d: resume it to go on from there", v.Spec.Name, h.Generation)
			}
			if err == nil {
				err = svc.describer.checkSurvived(ctx, h)
			}
			return &v1.CheckpointResponse{Generation: h.Generation, Epoch: h.Epoch}, cmp.Or(err, since.check(ctx, h))
		}
		if !leader.Serves(v) {
			return nil, request.AtRest(v.Spec.Name, v.State)
		}
		// A label must not be taken from a whole state for one that lacks the caller's work.
		if v.Epoch != since.epoch {
			if err := svc.losses.intact(ctx, id, since); err != nil {
				return nil, err
			}
		}
		req := connect.NewRequest(&v1.CheckpointRequest{Name: id, Label: label})
		if label != "" {
			h, err := svc.term.Heads.Get(ctx, id)
			if err == nil {
				err = svc.term.Sync(ctx) // No later leader had answered when the head was read.
			}
			if err != nil {
				return nil, err
			}
			req.Header().Set(wire.GenerationHeader, strconv.FormatUint(h.Generation, 10))
		}
		call, end := svc.whileStoreReached(ctx, v)
		res, err := svc.clients.Worker(v.Address).Checkpoint(call, req)
		if cause := end(); err != nil && cause != nil {
			return nil, cause
		}
		if err == nil {
			svc.term.Heads.Reach(id, res.Msg.Epoch, res.Msg.Generation)
			if res.Msg.Epoch != v.Epoch {
				err = svc.losses.intact(ctx, id, since)
			}
			return &v1.CheckpointResponse{Generation: res.Msg.Generation, Epoch: cmp.Or(res.Msg.Epoch, v.Epoch)}, err
		}
		if err := retries.After(ctx, err); err != nil {
			return nil, err
		}
	}
}

// whileStoreReached returns a context that ends once an actor's worker has lacked the store for all of our patience. End then says so.
func (svc checkpointService) whileStoreReached(ctx context.Context, v placement.View) (_ context.Context, end func() error) {
	call, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for reached := time.Now(); time.Since(reached) < patience && timers.Sleep(call, time.Second) == nil; {
			if v, _ := svc.term.Actor(v.ID); !v.StoreAway {
				reached = time.Now()
			}
		}
	}()
	return call, func() error {
		defer cancel()
		if call.Err() == nil || ctx.Err() != nil {
			return nil
		}
		return rpc.Errorf(connect.CodeDeadlineExceeded, "%s is not saved yet, and Stet keeps trying: %s cannot reach the store", v.Spec.Name, v.Node)
	}
}
