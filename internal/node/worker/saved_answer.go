package worker

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// maxSavedReaders bounds the calls that read saved commands at once, each with about 20 MiB. One tenant can have half.
const maxSavedReaders = 16

// wantsSavedAnswer reports whether a call only asks what has come of its request in the actor's newest generation.
func wantsSavedAnswer(req connect.AnyRequest) bool { return req.Header().Get(wire.SavedAnswer) != "" }

// savedAnswer answers such a call with what ask finds.
func savedAnswer[Res any](ctx context.Context, w commandService, actor string, ask func(command.Record) (*Res, error)) (*connect.Response[Res], error) {
	var res *Res
	var saved *packstore.Generation
	head, free, err := w.headInPlace(ctx, &w.savedReaders, actor)
	if err == nil {
		defer free()
		saved, err = w.repo.Heads.Open(ctx, head, head.Latest())
	}
	if err == nil {
		res, err = ask(command.Record{Saved: saved})
	}
	if err == nil {
		return connect.NewResponse(res), nil
	}
	var refusal *connect.Error
	switch ran, hasRun := errors.AsType[*command.RanError](err); {
	case hasRun:
		refusal = errRan(ran)
	case errors.Is(err, errUnfinished):
		refusal = connect.NewError(connect.CodeAborted, err)
	case errors.Is(err, command.ErrInputForgotten):
		refusal = connect.NewError(connect.CodeOutOfRange, err)
	case errors.Is(err, errBrowsersTaken):
		refusal = connect.NewError(connect.CodeResourceExhausted, errors.New("too many calls on suspended actors are waiting for their turn: make fewer at once"))
	case errors.Is(err, command.ErrUnserved), errors.Is(err, format.ErrCorrupt): // A damaged generation cannot be resumed.
		refusal = connect.NewError(connect.CodeFailedPrecondition, err)
	default:
		refusal = connect.NewError(connect.CodeUnavailable, errors.New("read the saved commands: "+text(rpc.Message(err))))
	}
	refusal.Meta().Set(wire.SavedAnswer, "yes")
	return nil, refusal
}

var errUnfinished = errors.New("the request has been served in part")

func (w commandService) savedStart(ctx context.Context, m *v1.StartCommandRequest) (*connect.Response[v1.Command], error) {
	return savedAnswer(ctx, w, m.Name, func(r command.Record) (*v1.Command, error) {
		c, err := r.Started(ctx, m.RequestId)
		if err != nil {
			return nil, err
		}
		return describeCommand(c), nil
	})
}

func (w commandService) savedOnce(ctx context.Context, actor, id, request string) (*connect.Response[v1.Command], error) {
	return savedAnswer(ctx, w, actor, func(r command.Record) (*v1.Command, error) {
		return &v1.Command{Id: id}, r.Done(ctx, request)
	})
}

func (w commandService) savedWrite(ctx context.Context, m *v1.WriteCommandRequest, fresh bool) (*connect.Response[v1.WriteCommandResponse], error) {
	return savedAnswer(ctx, w, m.Name, func(r command.Record) (*v1.WriteCommandResponse, error) {
		c, taken, err := r.Written(ctx, m.Id, command.Input{Data: m.Stdin, Request: m.RequestId, At: m.Offset, Fresh: fresh})
		if err != nil {
			return nil, err
		}
		if len(m.Stdin) == 0 && m.CloseStdin && !c.InputEnded {
			return nil, command.ErrUnserved
		}
		if taken < len(m.Stdin) || (m.CloseStdin || len(m.Stdin) == 0) && c.Exit == nil { // No note proves the input's end, or a terminal's new size.
			return nil, errUnfinished
		}
		return &v1.WriteCommandResponse{StdinOffset: c.Input}, nil
	})
}
