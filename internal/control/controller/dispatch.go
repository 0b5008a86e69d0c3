package controller

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// whileStoreAnswers is storeTimeout for work that takes many calls: it bounds the time in which none succeeds.
func whileStoreAnswers(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := blob.WhileAdvancing(ctx, storeTimeout)
	defer cancel()
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

var (
	stopModes = map[placement.Kind]v1.StopRequest_Mode{
		placement.Stop: v1.StopRequest_MODE_SAVE, placement.ForceStop: v1.StopRequest_MODE_FORCE, placement.Kill: v1.StopRequest_MODE_KILL,
		placement.Evict: v1.StopRequest_MODE_EVICT,
	}
	outcomes = map[v1.Outcome_Result]placement.Outcome{
		v1.Outcome_RESULT_DONE: placement.Done, v1.Outcome_RESULT_STALE: placement.Stale,
		v1.Outcome_RESULT_FAILED: placement.Failed, v1.Outcome_RESULT_BAD_COMMAND: placement.BadCommand,
	}
	phases = map[snapshot.State]placement.Phase{
		snapshot.Active: placement.Running, snapshot.Suspended: placement.Suspended, snapshot.Exited: placement.Exited, snapshot.Removed: placement.Removed,
	}
)

// command carries out one of the scheduler's commands.
func (t *term) command(ctx context.Context, c placement.Command) {
	var r placement.Result
	began := time.Now()
	if c.Address != "" {
		if r = t.commandWorker(ctx, c); r.Outcome == placement.Unanswered {
			r = t.commandWorker(ctx, c) // The first may have met a connection from before a reboot.
		}
	} else {
		r = t.commandStore(ctx, c)
	}
	if ctx.Err() == nil && (c.Kind != placement.Read || r.Error != "") {
		slog.Info(string(c.Kind), "actor", c.ID, "to", c.To.Node, "took", time.Since(began), "stale", r.Outcome == placement.Stale, "error", r.Error)
	}
	t.do(func(now time.Duration) {
		t.endCommandLocked(c.Token)
		if t.ctx.Err() == nil {
			t.sched.Done(now, c.ID, c.Token, r)
		}
	})
}

func (t *term) commandWorker(ctx context.Context, c placement.Command) placement.Result {
	var res *connect.Response[v1.Outcome]
	var err error
	switch c.Kind {
	case placement.Prepare, placement.Drop:
		res, err = t.worker(c.Address).Prepare(ctx, connect.NewRequest(&v1.PrepareRequest{Id: c.ID, Tenant: c.Tenant, Lease: c.To.Lease, Epoch: c.Epoch, Drop: c.Kind == placement.Drop}))
	case placement.Start:
		res, err = t.worker(c.Address).Start(ctx, connect.NewRequest(&v1.StartRequest{
			Id: c.ID, Tenant: c.Tenant, Lease: c.To.Lease, Epoch: c.Epoch, HeadToken: c.HeadToken, Handed: c.From == c.To, Unrun: c.Unrun,
			Failover: c.From != c.To && c.From != lease.Owner{},
		}))
	default:
		to := &v1.Owner{Node: c.To.Node, Lease: c.To.Lease}
		mode := stopModes[c.Kind]
		if c.IfIdle {
			mode = v1.StopRequest_MODE_IDLE
		}
		res, err = t.worker(c.Address).Stop(ctx, connect.NewRequest(&v1.StopRequest{Id: c.ID, Epoch: c.Epoch, To: to, ToAddress: c.ToAddress, Mode: mode, Committed: c.Saved}))
	}
	if err != nil {
		return placement.Result{Outcome: placement.Unanswered, Error: rpc.Message(err)}
	}
	return placement.Result{
		Outcome: outcomes[res.Msg.Result], Error: res.Msg.Error, TargetFailed: res.Msg.TargetFailed, TargetAway: res.Msg.TargetAway, Report: reportOf(res.Msg.Report),
	}
}

func reportOf(r *v1.Report) *placement.Report {
	if r == nil {
		return nil
	}
	report := &placement.Report{Lease: r.Lease, Version: r.Version, Cordon: r.Cordon, Kept: r.Kept}
	for _, in := range r.Stuck {
		report.Stuck = append(report.Stuck, placement.Stuck{ID: in.Id, Epoch: in.Epoch, Cut: string(in.Cut), To: lease.Owner{Node: in.To.GetNode(), Lease: in.To.GetLease()}})
	}
	for _, in := range r.Arriving {
		report.Arriving = append(report.Arriving, placement.Instance{ID: in.Id, Epoch: in.Epoch})
	}
	for _, in := range r.Instances {
		report.Instances = append(report.Instances, placement.Instance{
			ID: in.Id, Epoch: in.Epoch, Memory: in.MemoryBytes, Extra: in.ExtraMemoryBytes, Disk: in.DiskBytes, CPU: float64(in.Cpu), Hot: in.Hot,
			Starved: in.Starved, Needs: reportedNeeds(r, in),
		})
	}
	for _, in := range r.Standbys {
		report.Standbys = append(report.Standbys, placement.Instance{ID: in.Id, Epoch: in.Epoch})
	}
	for _, in := range r.Spent {
		report.Spent = append(report.Spent, placement.Instance{ID: in.Id, Epoch: in.Epoch, Unrun: in.Unrun})
	}
	for _, f := range r.Forwarded {
		report.Forwarded = append(report.Forwarded, placement.Forwarded{Actor: f.Id, Remote: f.Remote, Lost: f.Lost, Serial: f.Serial})
	}
	return report
}

func (t *term) commandStore(ctx context.Context, c placement.Command) (r placement.Result) {
	brief, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var err error
	switch c.Kind {
	case placement.Read:
		r.Head, err = t.readHead(brief, c.ID)
	case placement.Finish:
		var cut snapshot.LastCut
		if err = json.Unmarshal([]byte(c.Cut), &cut); err == nil {
			err = t.repo.Finish(brief, c.ID, c.Epoch, snapshot.Owner(c.From), cut, snapshot.Owner(c.To))
		}
	case placement.Recall:
		err = t.repo.Recall(brief, c.ID, c.Epoch, c.Force, c.Life)
	case placement.Unrecall:
		err = t.repo.Unrecall(brief, c.ID, c.Epoch)
	case placement.Depose:
		if err = t.repo.Depose(brief, c.ID, c.Epoch, c.From.Node); err == nil {
			r.Head, err = t.readHead(brief, c.ID)
		}
	case placement.Release:
		_, err = t.repo.Claim(brief, snapshot.Head{ID: c.ID, Token: c.HeadToken}, snapshot.Owner{}, c.Unrun)
	case placement.Suspend:
		_, err = t.repo.Suspend(brief, c.ID)
	case placement.Rollback:
		_, err = t.repo.Rollback(brief, snapshot.Head{ID: c.ID, Token: c.HeadToken, RollbackID: c.RollbackID}, c.Generation)
	case placement.Bury:
		if err = t.repo.Remove(brief, c.ID); err == nil {
			r.Head, err = t.readHead(brief, c.ID)
		}
	case placement.Sweep:
		err = whileStoreAnswers(ctx, func(ctx context.Context) error { return t.repo.Sweep(ctx, c.ID) })
	}
	switch {
	case errors.Is(err, snapshot.ErrFenced):
		r.Outcome = placement.Stale
	case errors.Is(err, snapshot.ErrNotFound) || errors.Is(err, snapshot.ErrCorrupt):
		r.Outcome, r.Error = placement.Failed, err.Error()
	case err != nil:
		r.Outcome, r.Error = placement.Unanswered, err.Error()
	}
	return r
}

func (t *term) readHead(ctx context.Context, id string) (*placement.Head, error) {
	h, err := t.storedHead(ctx, id)
	if errors.Is(err, snapshot.ErrNotFound) {
		err = nil
	}
	return &placement.Head{
		Token: h.Token, Phase: phases[h.State], Epoch: h.Epoch, Owner: lease.Owner(h.Owner), LastOwner: lease.Owner(h.LastOwner),
		Due: h.Due, Needs: string(h.Needs), Memory: h.Footprint.Memory, Disk: h.Footprint.Disk, Spec: h.Spec,
	}, err
}
