package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/life"
)

var stopOrders = map[v1.StopRequest_Mode]life.OrderKind{
	v1.StopRequest_MODE_SAVE: life.Stop, v1.StopRequest_MODE_IDLE: life.Stop, v1.StopRequest_MODE_FORCE: life.ForceStop,
	v1.StopRequest_MODE_KILL: life.Kill, v1.StopRequest_MODE_EVICT: life.Evict,
}

// orders serves the calls of the WorkerService that change what runs here.
type orders struct{ *lives }

// Start implements the API.
func (s orders) Start(ctx context.Context, req *connect.Request[v1.StartRequest]) (*connect.Response[v1.Outcome], error) {
	m := req.Msg
	if err := s.holdKeys(ctx, m.Keys); err != nil {
		return nil, err
	}
	s.worker.hearVersion(m.ClusterVersion)
	s.worker.hearStorm(m.Storm)
	kind := life.Start
	if m.Salvage {
		kind = life.Salvage
	}
	if host := s.worker.actors(); host != nil && m.Follower != "" {
		defer host.SetFirstFollower(m.Id, s.peers.Follower(m.Follower, m.Id))
	}
	return s.obey(ctx, &life.Order{
		Kind: kind, ID: m.Id, Tenant: m.Tenant, Lease: m.Lease, Epoch: m.Epoch, HeadToken: m.HeadToken, Handed: m.Handed, Failover: m.Failover,
		Unrun: m.Unrun, Grant: m.Grant, CutTime: time.Duration(m.CutTimeMs) * time.Millisecond,
	})
}

// Stop implements the API.
func (s orders) Stop(ctx context.Context, req *connect.Request[v1.StopRequest]) (*connect.Response[v1.Outcome], error) {
	m := req.Msg
	kind, known := stopOrders[m.Mode]
	if !known {
		return nil, rpc.Errorf(connect.CodeUnimplemented, "this worker does not know the mode %d: upgrade it", m.Mode)
	}
	if m.ToAddress != "" {
		s.passKeys(m.Id)
	}
	if bad := s.tryProgram(ctx, m); bad != nil {
		return connect.NewResponse(&v1.Outcome{Result: v1.Outcome_RESULT_BAD_COMMAND, Error: text(bad.Error())}), nil
	}
	ifUnrun := m.Lags && !s.worker.crawls(m.Id)
	if kind == life.Evict && m.Committed {
		if r := s.worker.find(m.Id); r != nil && r.epoch == m.Epoch {
			r.noteCommitted()
		}
	} else if kind == life.Evict && !m.Lags && !s.worker.starved(ctx, m.Id) {
		return connect.NewResponse(&v1.Outcome{Result: v1.Outcome_RESULT_STALE}), nil
	}
	return s.obey(ctx, &life.Order{
		Kind: kind, ID: m.Id, Epoch: m.Epoch, To: ownerOf(m.To), ToAddress: m.ToAddress,
		IfIdle: m.Mode == v1.StopRequest_MODE_IDLE, IfUnrun: ifUnrun, OrExit: m.OrExit, Unasked: m.Unasked,
	})
}

// tryTimeout bounds the trial of a restart's program. An actor that is too wedged for one must still be restarted.
const tryTimeout = 10 * time.Second

// tryProgram returns why the restart that a stop is for could not run its program, or nil.
func (s orders) tryProgram(ctx context.Context, m *v1.StopRequest) *actor.StartError {
	r := s.worker.find(m.Id)
	if len(m.RestartArgs) == 0 || !r.live() || r.epoch != m.Epoch {
		return nil
	}
	trial, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	bad, _ := errors.AsType[*actor.StartError](r.TryProgram(trial, m.RestartArgs))
	if bad != nil {
		_, _ = r.Checkpoint(ctx, "") // Every restart saves an actor that can be saved. The program is the failure to report.
	}
	return bad
}

// Prepare implements the API.
func (s orders) Prepare(ctx context.Context, req *connect.Request[v1.PrepareRequest]) (*connect.Response[v1.Outcome], error) {
	m := req.Msg
	if err := s.holdKeys(ctx, m.Keys); err != nil {
		return nil, err
	}
	s.worker.hearStorm(m.Storm)
	o := &life.Order{Kind: life.Prepare, ID: m.Id, Tenant: m.Tenant, Lease: m.Lease, Epoch: m.Epoch}
	if m.Drop {
		o.Kind = life.Drop
	}
	if len(m.Cut) > 0 {
		if err := json.Unmarshal(m.Cut, &o.Cut); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("cut: %w", err))
		}
	}
	return s.obey(ctx, o)
}

// Warm implements the API.
func (s orders) Warm(ctx context.Context, req *connect.Request[v1.WarmRequest]) (*connect.Response[v1.WarmResponse], error) {
	if err := s.holdKeys(ctx, req.Msg.Keys); err != nil {
		return nil, err
	}
	if host := s.worker.actors(); host != nil && req.Msg.Turn {
		host.Replicas().Wave.AwaitTurn(ctx, req.Msg.Id)
		return connect.NewResponse(&v1.WarmResponse{}), nil
	}
	err := s.worker.whileHealthy(func() error { return s.worker.host.Warm(ctx, req.Msg.Id) })
	return connect.NewResponse(&v1.WarmResponse{}), err
}

// Advancing implements the API.
func (s orders) Advancing(_ context.Context, req *connect.Request[v1.AdvancingRequest]) (*connect.Response[v1.AdvancingResponse], error) {
	rebuild, ok := s.rebuilds.Load(req.Msg.Id)
	return connect.NewResponse(&v1.AdvancingResponse{Advancing: ok && rebuild.(context.Context).Err() == nil}), nil
}

// Follow implements the API.
func (s orders) Follow(ctx context.Context, req *connect.Request[v1.FollowRequest]) (*connect.Response[v1.FollowResponse], error) {
	for _, keys := range req.Msg.Keys {
		if err := s.holdKeys(ctx, keys); err != nil {
			return nil, err
		}
	}
	if host := s.worker.actors(); host != nil {
		host.SetBilledStore(req.Msg.BilledStore)
	}
	s.worker.host.Follow(req.Msg.Ids)
	s.setFollowers(req.Msg.Followers)
	return connect.NewResponse(&v1.FollowResponse{}), nil
}

func (s orders) obey(ctx context.Context, o *life.Order) (*connect.Response[v1.Outcome], error) {
	reply, err := s.submit(ctx, o)
	if err != nil {
		return nil, err
	}
	outcome := &v1.Outcome{Accepts: true}
	if w := s.worker; o.Kind != life.Prepare && o.Kind != life.Drop { // Nobody reads theirs.
		w.mu.Lock()
		outcome.Report = w.reportLocked()
		w.mu.Unlock()
	}
	bad, isBad := errors.AsType[*actor.StartError](reply.Err)
	if target, ok := errors.AsType[*life.TargetError](reply.Err); ok {
		outcome.TargetFailed, outcome.TargetAway = true, target.Away()
	}
	switch {
	case errors.Is(reply.Err, life.ErrStale):
		outcome.Result = v1.Outcome_RESULT_STALE
	case isBad:
		outcome.Result, outcome.Error = v1.Outcome_RESULT_BAD_COMMAND, text(bad.Error())
	case reply.Err != nil:
		outcome.Result, outcome.Error = v1.Outcome_RESULT_FAILED, text(reply.Err.Error())
	case reply.Unsaved != nil:
		outcome.Error = text(reply.Unsaved.Error())
	}
	return connect.NewResponse(outcome), nil
}
