package worker

import (
	"context"
	"fmt"
	"strconv"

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
	if known, err := strconv.ParseUint(req.Header().Get(wire.GenerationHeader), 10, 64); err == nil {
		if err := w.checkNotLabelledSince(ctx, req.Msg, known); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	generation, err := r.Checkpoint(ctx, req.Msg.Label)
	if err != nil {
		return nil, r.explain(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(&v1.CheckpointResponse{Generation: generation, Epoch: r.epoch}), nil
}

// checkNotLabelledSince fails if the label is on a generation after known. A leader that still waits then asks again.
func (w actorService) checkNotLabelledSince(ctx context.Context, req *v1.CheckpointRequest, known uint64) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	h, err := w.repo.Heads.Get(ctx, req.Name)
	for _, k := range h.Kept {
		if k.Name == req.Label && k.Generation > known {
			return fmt.Errorf("generation %d has taken the label meanwhile", k.Generation)
		}
	}
	return err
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
