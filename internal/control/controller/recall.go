package controller

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/wire"
)

// errUnfinished is not final, since the call may yet take effect.
var errUnfinished = rpc.Errorf(connect.CodeUnavailable, "the actor was suspended in the middle of the call: resume it, and repeat the call with its request id")

type commandMethod[Req, Res any] func(api.CommandServiceClient, context.Context, *connect.Request[Req]) (*connect.Response[Res], error)

// suspendedUnder reports whether a call was refused for a suspended actor that may have served its request.
func suspendedUnder(request string, err error) bool {
	return request != "" && errors.Is(err, errSuspended)
}

// recall has a worker look in a suspended actor's generation for what has come of req, in which it sets id to the actor's.
// It returns refusal if nothing has, or if the worker is of an earlier release.
func recall[Req, Res any](ctx context.Context, c commands, name string, id *string, req *Req, method commandMethod[Req, Res], refusal error) (res *Res, _ error) {
	actor, outcome := &v1.ExecStart{Name: name}, refusal
	began := time.Now()
	err := c.atFiles(ctx, actor, func(address string) error {
		*id = actor.Name
		call := connect.NewRequest(req)
		call.Header().Set(wire.Recall, "yes")
		reply, err := method(c.client(address), ctx, call)
		answer, _ := errors.AsType[*connect.Error](err)
		switch {
		case err == nil:
			res, outcome = reply.Msg, nil
		case !connect.IsWireError(err):
			return err
		case answer.Meta().Get(wire.Recall) == "", answer.Code() == connect.CodeFailedPrecondition: // The former is of an earlier release.
		case answer.Code() == connect.CodeAborted:
			outcome = errUnfinished
		case answer.Code() == connect.CodeResourceExhausted:
			outcome = errCannotTell(name, answer.Message())
		case time.Since(began) > storeTimeout:
			outcome = errCannotTell(name, "check the store with stet node ls ("+answer.Message()+")")
		default:
			return err
		}
		return nil
	})
	if err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return nil, err
	}
	// The leader has found no worker to ask. Only a call that says that it is the first can be refused for good.
	if connect.IsWireError(err) && startOf(ctx).attempt != 1 {
		return nil, errCannotTell(name, "no worker can look: check them with stet node ls")
	}
	return res, outcome
}

// errCannotTell stands for a refusal, which would be final.
func errCannotTell(name, why string) error {
	return rpc.Errorf(connect.CodeDeadlineExceeded, "%s is suspended, and Stet cannot tell whether it has had this call before: %s", name, why)
}

// recallStart is recall for the start of a command.
func (c commands) recallStart(ctx context.Context, name, request string, refusal error) (*v1.Command, error) {
	req := &v1.StartCommandRequest{RequestId: request}
	return recall(ctx, c, name, &req.Name, req, api.CommandServiceClient.StartCommand, refusal)
}

// streamStart calls stream, which starts a command and reads it. If that is refused although
// a suspended actor has the command, it calls stream again, which must then wait for the resumption.
func (c commands) streamStart(ctx context.Context, name *string, request string, stream func(started bool) error) error {
	actor := *name // A stream replaces it with the ID.
	err := stream(false)
	if !suspendedUnder(request, err) {
		return err
	}
	if _, err := c.recallStart(ctx, actor, request, err); err != nil {
		return err
	}
	*name = actor
	return stream(true)
}
