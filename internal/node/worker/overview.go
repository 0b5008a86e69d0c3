package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/status"
	"github.com/stet-run/stet/internal/node/actor"
)

// A statusService tells how a worker and its actors are doing.
type statusService struct{ *worker }

// Status implements the API.
func (w statusService) Status(_ context.Context, req *connect.Request[v1.StatusRequest]) (*connect.Response[v1.StatusResponse], error) {
	res := &v1.StatusResponse{}
	if r := w.find(req.Msg.Metered); r != nil {
		res.Meter, _ = json.Marshal(r.meter()) // It is of plain fields.
	}
	for _, id := range req.Msg.Ids {
		if r := w.find(id); r != nil && w.shows(r) {
			res.Actors = append(res.Actors, w.describe(r))
		}
	}
	return connect.NewResponse(res), nil
}

// Overview implements the API, for the actors that run here.
func (w statusService) Overview(context.Context, *connect.Request[v1.OverviewRequest]) (*connect.Response[v1.OverviewResponse], error) {
	res := &v1.OverviewResponse{Risk: &v1.Risk{}}
	for _, r := range w.all() {
		if !w.shows(r) {
			continue
		}
		a := w.describe(r)
		a.Name, a.State, a.Node = r.Spec().Name, "running", w.Name
		risk := status.RiskOf(a)
		if a.LastError != "" {
			risk.Blocked = 1
		}
		res.Actors, res.Risk = append(res.Actors, a), status.Add(res.Risk, risk)
	}
	res.Actors = status.Worst(res.Actors)
	return connect.NewResponse(res), nil
}

// shows reports whether to tell of an instance. One that lacks its head is left out, unless it has to run on like that.
func (w statusService) shows(r *running) bool {
	return r.ctx.Err() == nil && (r.described.Load() || w.headless(r) && r.live())
}

// headless reports whether an instance that has outlived the last worker has to do without its head.
func (w statusService) headless(r *running) bool {
	return !r.described.Load() && (w.storeAway.Load() || r.reprieved.Load() != 0)
}

// describe returns the fields that the instance knows.
func (w statusService) describe(r *running) *v1.Actor {
	described, s := r.described.Load(), w.status(r)
	a := &v1.Actor{
		Id: r.ID(), Epoch: s.Epoch, Generation: s.Generation, RestoredFrom: s.RestoredFrom, LastError: text(cmp.Or(s.LastError, r.connections.Hindrance())), LastLoss: r.lastLoss.Load(),
		GenerationUnknown: !described,
		Usage: &v1.Usage{
			MemoryBytes: s.Memory, ExtraMemoryBytes: s.Extra, Checkpoints: s.Checkpoints, FailedCheckpoints: s.Failed,
			LastPause: durationpb.New(s.LastPause), MaxPause: durationpb.New(s.MaxPause), UploadedBytes: int64(s.StoredBytes), FollowerBytes: int64(s.FollowerBytes),
		},
	}
	if !s.Started.IsZero() {
		a.Usage.Uptime = durationpb.New(time.Since(s.Started))
	}
	if !s.FollowerAt.IsZero() {
		a.FollowerAge = durationpb.New(max(time.Since(s.FollowerAt), 0))
	}
	if !s.CutAt.IsZero() {
		a.CheckpointAge = durationpb.New(max(time.Since(s.CutAt), 0))
	}
	return a
}

// status adds to an instance's own what only its worker knows.
func (w statusService) status(r *running) actor.Status {
	s := r.Status()
	if w.storeAway.Load() && s.Waiting {
		s.LastError = "it waits for its pages, and its worker cannot reach the store"
	} else if w.headless(r) {
		s.LastError = "it is not being saved: its worker has not reached the store since a restart"
	}
	return s
}
