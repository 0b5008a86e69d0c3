package proxy

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
)

// errUnfinished is the answer to a call that was under way when its actor came to rest, as refusal says it has.
func errUnfinished(refusal error) error {
	if errors.Is(refusal, request.ErrExited) {
		return rpc.Errorf(connect.CodeAborted, "the actor exited in the middle of the call, which may have taken effect: read the files that it has left")
	}
	// It is not final, since the call may yet take effect.
	return rpc.Errorf(connect.CodeUnavailable, "the actor was suspended in the middle of the call: resume it, and repeat the call with its request id")
}

type commandMethod[Req, Res any] func(api.CommandServiceClient, context.Context, *connect.Request[Req]) (*connect.Response[Res], error)

// mayHaveServed reports whether a call was refused for a suspended or exited actor that may have served its request.
func mayHaveServed(requestID string, err error) bool {
	return requestID != "" && (errors.Is(err, request.ErrSuspended) || errors.Is(err, request.ErrExited))
}

// savedAnswer has a worker look in a resting actor's generation for what has come of req, in which it sets id to the actor's.
// It returns refusal if nothing has.
func savedAnswer[Req, Res any](ctx context.Context, c commands, name string, id *string, req *Req, method commandMethod[Req, Res], refusal error) (res *Res, _ error) {
	actor, outcome := &v1.ExecStart{Name: name}, refusal
	began := time.Now()
	err := c.atFiles(ctx, actor, func(to route) error {
		*id = actor.Name
		call := connect.NewRequest(req)
		call.Header().Set(wire.SavedAnswer, "yes")
		reply, err := method(c.client(to), ctx, call)
		answer, _ := errors.AsType[*connect.Error](err)
		switch {
		case err == nil:
			res, outcome = reply.Msg, nil
		case !connect.IsWireError(err):
			return err
		case answer.Meta().Get(wire.SavedAnswer) == "", answer.Code() == connect.CodeFailedPrecondition: // The former is bad input.
		case answer.Code() == connect.CodeOutOfRange:
			outcome = connect.NewError(connect.CodeAborted, errors.New(answer.Message()))
		case answer.Code() == connect.CodeAborted:
			outcome = errUnfinished(refusal)
		case answer.Code() == connect.CodeResourceExhausted:
			outcome = errCannotTell(name, refusal, answer.Message())
		case time.Since(began) > request.StoreTimeout:
			outcome = errCannotTell(name, refusal, "check the store with stet node ls ("+answer.Message()+")")
		default:
			return err
		}
		return nil
	})
	if err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return nil, err
	}
	// The leader has found no worker to ask. Only a call that says that it is the first can be refused for good.
	if connect.IsWireError(err) && request.StartOf(ctx).Attempt != 1 {
		return nil, errCannotTell(name, refusal, "no worker can look: check them with stet node ls")
	}
	return res, outcome
}

// errCannotTell stands for a refusal, which would be final.
func errCannotTell(name string, refusal error, why string) error {
	state := request.ErrSuspended
	if errors.Is(refusal, request.ErrExited) {
		state = request.ErrExited
	}
	return rpc.Errorf(connect.CodeDeadlineExceeded, "%s %v, and Stet cannot tell whether it has had this call before: %s", name, state, why)
}

// savedStart is savedAnswer for the start of a command.
func (c commands) savedStart(ctx context.Context, name, requestID string, refusal error) (*v1.Command, error) {
	req := &v1.StartCommandRequest{RequestId: requestID}
	return savedAnswer(ctx, c, name, &req.Name, req, api.CommandServiceClient.StartCommand, refusal)
}

// streamStart calls stream, which starts a command and reads it. It returns a refusal for a resting actor only if the command
// has never run. If a suspended actor has the command, it calls stream again, which must then wait for the resumption.
func (c commands) streamStart(ctx context.Context, name *string, requestID string, stream func(started bool) error) error {
	actor := *name // A stream replaces it with the ID.
	err := stream(false)
	if !mayHaveServed(requestID, err) {
		return err
	}
	switch saved, failure := c.savedStart(ctx, actor, requestID, err); {
	case failure != nil:
		return failure
	case errors.Is(err, request.ErrExited) && saved.ExitCode != nil:
		return rpc.Errorf(connect.CodeAborted, "%s has exited, and the rest of the command's output is lost: the command had ended with code %d", actor, *saved.ExitCode)
	case errors.Is(err, request.ErrExited):
		return rpc.Errorf(connect.CodeAborted, "%s has exited while the command ran: see its logs", actor)
	}
	*name = actor
	return stream(true)
}
