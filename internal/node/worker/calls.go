package worker

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// An actorService answers the calls that ask a running actor for a checkpoint or for its records.
type actorService struct{ *worker }

// Checkpoint implements the API.
func (w actorService) Checkpoint(ctx context.Context, req *connect.Request[v1.CheckpointRequest]) (*connect.Response[v1.CheckpointResponse], error) {
	r := w.find(req.Msg.Name)
	if !r.live() {
		return nil, errGone
	}
	generation, err := r.Checkpoint(ctx, req.Msg.Label)
	if err != nil {
		return nil, r.explain(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(&v1.CheckpointResponse{Generation: generation, Epoch: r.epoch}), nil
}

// Resize implements the API.
func (w actorService) Resize(ctx context.Context, req *connect.Request[v1.ResizeRequest]) (*connect.Response[v1.ResizeResponse], error) {
	r := w.find(req.Msg.Id)
	if !r.live() {
		return nil, errGone
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := r.Resize(ctx); err != nil {
		return nil, r.explain(connect.CodeUnavailable, fmt.Errorf("change its limits: %w", err))
	}
	return connect.NewResponse(&v1.ResizeResponse{Outgrown: r.Status().Surplus > 0}), nil
}

// Logs implements the API.
func (w actorService) Logs(ctx context.Context, req *connect.Request[v1.LogsRequest], stream *connect.ServerStream[v1.Record]) error {
	return w.follow(ctx, req.Msg, stream, outlog.LogSpace, Instance.Logs)
}

// Events implements the API.
func (w actorService) Events(ctx context.Context, req *connect.Request[v1.LogsRequest], stream *connect.ServerStream[v1.Record]) error {
	return w.follow(ctx, req.Msg, stream, outlog.EventSpace, Instance.Events)
}

func (w actorService) follow(ctx context.Context, req *v1.LogsRequest, stream *connect.ServerStream[v1.Record], space string, of func(Instance) *outlog.Log) error {
	r := w.find(req.Name)
	if !r.live() {
		return errGone
	}
	log := wire.Log(func(follow bool, each func(outlog.Record) error) error {
		return of(r.Instance).Follow(ctx, 0, follow, each)
	})
	if err := log.Send(space, req.After, r.rolledBack(req.After.GetEpoch()), req.Follow, stream.Send); err != nil {
		return r.explain(connect.CodeInternal, err)
	}
	return nil
}
