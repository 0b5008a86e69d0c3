package proxy

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/wire"
)

// A write is a WriteCommand on its way to the actor's workers. It tells each what the others may have done with it.
type write struct {
	*v1.WriteCommandRequest
	// fresh says that no worker has taken any of the data, and repeated that one may have. With neither, the caller has not said.
	fresh, repeated bool
	// began is zero if that is not known.
	began time.Time
	// reusable is as [rpc.ReusableHeader] says.
	reusable bool
	// call stands in for the request id of a write that has only an offset.
	call string
}

func newWrite(req *connect.Request[v1.WriteCommandRequest]) *write {
	attempt := rpc.Attempt(req.Header())
	w := &write{WriteCommandRequest: req.Msg, fresh: attempt == 1, repeated: attempt > 1, reusable: req.Header().Get(rpc.ReusableHeader) != ""}
	waited, timed := rpc.Waited(&http.Request{Header: req.Header()})
	if w.Offset == nil && w.RequestId == "" { // The rest of a write that is cut short may come after another's.
		w.RequestId, w.fresh, w.repeated, timed = rand.Text(), true, false, true
	}
	if w.RequestId == "" {
		w.call = rand.Text()
	}
	if timed {
		w.began = time.Now().Add(-waited - time.Second) // The second is for the call's way here and onward.
	}
	return w
}

func (w *write) request() *connect.Request[v1.WriteCommandRequest] {
	call := connect.NewRequest(w.WriteCommandRequest)
	if w.fresh {
		call.Header().Set(wire.Fresh, "yes")
	}
	if w.call != "" {
		call.Header().Set(wire.Call, w.call)
	}
	if w.reusable {
		call.Header().Set(rpc.ReusableHeader, "yes")
	}
	if w.repeated {
		call.Header().Set(wire.Repeated, "yes")
	}
	if w.repeated && w.Offset == nil && len(w.Stdin) > 0 {
		w.Offset = new(wire.NoOffset)
	}
	if !w.began.IsZero() {
		call.Header().Set(wire.Age, strconv.FormatInt(time.Since(w.began).Milliseconds(), 10))
	}
	return call
}

// failed learns from a worker's failure, and returns what it means for the call.
func (w *write) failed(err error) error {
	if w.repeated && w.GetOffset() == wire.NoOffset && connect.CodeOf(err) == connect.CodeOutOfRange {
		return connect.NewWireError(connect.CodeAborted, errors.New("the input may have arrived, and the actor's worker is too old to tell: set offset, so that the call can be repeated"))
	}
	if refusal, ok := errors.AsType[*connect.Error](err); ok && connect.IsWireError(err) {
		// A worker that the actor has left says where the data began, so that the rest can follow.
		at, tookNone := strconv.ParseUint(refusal.Meta().Get(wire.InputOffset), 10, 64)
		if tookNone != nil {
			return err
		} else if w.Offset == nil {
			w.Offset = &at
		}
	}
	w.fresh, w.repeated = false, true
	return err
}

// turnWait is how long a write waits here while others hold its actor's share of the worker, as they do during a move.
// It holds its tenant's share of this controller meanwhile, so it gives up well before those that wait for that.
const turnWait = 15 * time.Second

// writeInTurn repeats a write for which the worker has no room. That has taken none of it.
func writeInTurn(ctx context.Context, worker api.CommandServiceClient, call func() *connect.Request[v1.WriteCommandRequest]) (*connect.Response[v1.WriteCommandResponse], error) {
	for began := time.Now(); ; {
		res, err := worker.WriteCommand(ctx, call())
		waited := time.Since(began)
		if connect.CodeOf(err) != connect.CodeResourceExhausted || waited > turnWait || timers.Sleep(ctx, 50*time.Millisecond+waited/8) != nil {
			return res, err
		}
	}
}

// WriteCommand implements the API.
func (c commands) WriteCommand(ctx context.Context, req *connect.Request[v1.WriteCommandRequest]) (*connect.Response[v1.WriteCommandResponse], error) {
	name, requestID := req.Msg.Name, req.Msg.RequestId // Only the caller's own id makes the call safe to repeat.
	w, res := newWrite(req), &v1.WriteCommandResponse{}
	anchorBy(ctx, w.Started)
	err := c.atWorker(ctx, &w.Name, func(to route) error {
		if err := c.pinRepetition(ctx, to, w.Name, w.Id, &w.Started); err != nil {
			return err
		}
		reply, err := writeInTurn(ctx, c.client(to), w.request)
		if err != nil {
			return w.failed(err)
		}
		res = reply.Msg
		return nil
	})
	if mayHaveServed(requestID, err) {
		res, err = savedAnswer(ctx, c, name, &w.Name, w.WriteCommandRequest, func(worker api.CommandServiceClient, ctx context.Context, call *connect.Request[v1.WriteCommandRequest]) (*connect.Response[v1.WriteCommandResponse], error) {
			if w.fresh {
				call.Header().Set(wire.Fresh, "yes")
			}
			return worker.WriteCommand(ctx, call)
		}, err)
	}
	return connect.NewResponse(res), err
}
