package leader

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

var (
	stopModes = map[placement.Kind]v1.StopRequest_Mode{
		placement.Stop: v1.StopRequest_MODE_SAVE, placement.ForceStop: v1.StopRequest_MODE_FORCE, placement.Kill: v1.StopRequest_MODE_KILL,
		placement.Evict: v1.StopRequest_MODE_EVICT,
	}
	outcomes = map[v1.Outcome_Result]placement.Outcome{
		v1.Outcome_RESULT_DONE: placement.Done, v1.Outcome_RESULT_STALE: placement.Stale,
		v1.Outcome_RESULT_FAILED: placement.Failed, v1.Outcome_RESULT_BAD_COMMAND: placement.BadCommand,
	}
	phases = map[heads.State]placement.Phase{
		heads.Active: placement.Running, heads.Suspended: placement.Suspended, heads.Exited: placement.Exited, heads.Removed: placement.Removed,
	}
)

// A dispatcher turns the scheduler's commands into calls of workers and swaps of heads.
type dispatcher struct{ t *Term }

// command carries out one of the scheduler's commands.
func (d dispatcher) command(ctx context.Context, c placement.Command) {
	var r placement.Result
	began := time.Now()
	if c.Kind == placement.Probe {
		r = probe(ctx, c.Address)
	} else if c.Address != "" {
		if r = d.commandWorker(ctx, c); r.Outcome == placement.Unanswered {
			r = d.commandWorker(ctx, c) // The first may have met a connection from before a reboot.
		}
	} else {
		r = d.commandStore(ctx, c)
	}
	if ctx.Err() == nil && (c.Kind != placement.Read || r.Error != "") {
		slog.Info(string(c.Kind), "actor", c.ID, "to", c.To.Node, "took", time.Since(began), "stale", r.Outcome == placement.Stale, "error", r.Error)
	}
	d.t.do(func(now time.Duration) {
		d.t.endCommandLocked(c.Token)
		if d.t.ctx.Err() == nil {
			d.t.sched.Done(now, c.ID, c.Token, r)
		}
	})
}

// probeTimeout is what a worker that is dead adds to the failover of an actor whose cut it had.
const probeTimeout = 300 * time.Millisecond

// probe needs nothing of the worker's process but its listening socket.
func probe(ctx context.Context, address string) placement.Result {
	conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return placement.Result{Outcome: placement.Unanswered, Error: err.Error()}
	}
	conn.Close()
	return placement.Result{}
}

func (d dispatcher) commandWorker(ctx context.Context, c placement.Command) placement.Result {
	var res *connect.Response[v1.Outcome]
	var err error
	var keys []byte
	if c.Kind == placement.Prepare || c.Kind == placement.Start || c.Kind == placement.Salvage {
		keys = d.t.Heads.ringOf(ctx, c.ID)
	} else if c.ToAddress != "" {
		d.mendBeforeMove(ctx, c.ID)
		defer d.t.Heads.lendToTarget(ctx, c.ID, c.ToAddress)()
	}
	switch c.Kind {
	case placement.Prepare, placement.Drop:
		res, err = d.t.config.Clients.Worker(c.Address).Prepare(ctx, connect.NewRequest(&v1.PrepareRequest{Storm: c.Storm, Id: c.ID, Keys: keys, Tenant: c.Tenant, Lease: c.To.Lease, Epoch: c.Epoch, Drop: c.Kind == placement.Drop}))
	case placement.Start, placement.Salvage:
		var cluster uint32
		d.t.look(func(time.Duration) { cluster = uint32(d.t.sched.Version()) })
		res, err = d.t.config.Clients.Worker(c.Address).Start(ctx, connect.NewRequest(&v1.StartRequest{
			Id: c.ID, Keys: keys, Tenant: c.Tenant, Lease: c.To.Lease, Epoch: c.Epoch, HeadToken: c.HeadToken, Handed: c.From == c.To, Unrun: c.Unrun, ClusterVersion: cluster, Salvage: c.Kind == placement.Salvage,
			CutTimeMs: c.CutTime.Milliseconds(), Follower: c.Follower, Storm: c.Storm, Failover: c.From != c.To && c.From != lease.Owner{}, Grant: d.t.config.StoreKey.Grant(heads.GrantText(c.ID, c.HeadToken, c.To.Node)),
		}))
	default:
		to := &v1.Owner{Node: c.To.Node, Lease: c.To.Lease}
		mode := stopModes[c.Kind]
		if c.IfIdle {
			mode = v1.StopRequest_MODE_IDLE
		}
		stop := &v1.StopRequest{Id: c.ID, Epoch: c.Epoch, To: to, ToAddress: c.ToAddress, Mode: mode, Committed: c.Saved, Lags: c.Lags, OrExit: c.OrExit, Unasked: c.Unasked}
		if c.Restart != nil {
			stop.RestartArgs = c.Restart.Args
		}
		res, err = d.t.config.Clients.Worker(c.Address).Stop(ctx, connect.NewRequest(stop))
	}
	if err != nil {
		return placement.Result{Outcome: placement.Unanswered, Error: rpc.Message(err)}
	}
	return placement.Result{
		Outcome: outcomes[res.Msg.Result], Error: res.Msg.Error, TargetFailed: res.Msg.TargetFailed, TargetAway: res.Msg.TargetAway, Report: reportOf(res.Msg.Report),
	}
}

// mendBeforeMove puts back the updates that a recovery has taken out of a head, from which the target takes the actor's limits and rules.
// A leader that cannot read the head holds up no move: [Heads.applyLimits] then follows.
func (d dispatcher) mendBeforeMove(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(ctx, lendTimeout)
	defer cancel()
	_, _ = d.readHead(ctx, id)
}

func reportOf(r *v1.Report) *placement.Report {
	if r == nil {
		return nil
	}
	report := &placement.Report{Lease: r.Lease, Version: r.Version, Cordon: r.Cordon, Kept: r.Kept, Since: r.Since, Gone: r.Gone, SameHeld: r.SameHeld}
	for _, in := range r.Stuck {
		report.Stuck = append(report.Stuck, placement.Stuck{ID: in.Id, Epoch: in.Epoch, Cut: string(in.Cut), To: lease.Owner{Node: in.To.GetNode(), Lease: in.To.GetLease()}})
	}
	for _, in := range r.Arriving {
		report.Arriving = append(report.Arriving, placement.Instance{ID: in.Id, Epoch: in.Epoch})
	}
	for _, in := range r.Instances {
		report.Instances = append(report.Instances, placement.Instance{
			ID: in.Id, Epoch: in.Epoch, Memory: in.MemoryBytes, Cold: in.ColdBytes, Extra: in.ExtraMemoryBytes, Disk: in.DiskBytes, CPU: float64(in.Cpu), Hot: in.Hot,
			Starved: in.Starved, Crawls: in.Crawls, Unsaved: in.Unsaved, Needs: reportedNeeds(r, in), CutHolder: in.CutHolder,
			SlowFollower: in.SlowFollower, Busy: in.Busy, Late: in.Late,
		})
	}
	for _, in := range r.Standbys {
		report.Standbys = append(report.Standbys, placement.Instance{ID: in.Id, Epoch: in.Epoch})
	}
	for _, in := range r.Held {
		report.Held = append(report.Held, placement.Instance{ID: in.Id, Epoch: in.Epoch, CutSequence: in.CutSequence, CutSince: in.CutSince})
	}
	for _, in := range r.Spent {
		report.Spent = append(report.Spent, placement.Instance{ID: in.Id, Epoch: in.Epoch, Unrun: in.Unrun})
	}
	for _, f := range r.Forwarded {
		report.Forwarded = append(report.Forwarded, placement.Forwarded{Actor: f.Id, Remote: f.Remote, Lost: f.Lost, Serial: f.Serial})
	}
	return report
}

func (d dispatcher) commandStore(ctx context.Context, c placement.Command) (r placement.Result) {
	brief, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var err error
	switch c.Kind {
	case placement.Read:
		r.Head, err = d.readHead(brief, c.ID)
	case placement.Finish:
		var cut heads.LastCut
		if err = json.Unmarshal([]byte(c.Cut), &cut); err == nil {
			err = d.t.config.Repo.Heads.Finish(brief, c.ID, c.Epoch, heads.Owner(c.From), cut, heads.Owner(c.To))
		}
	case placement.NoteStop:
		err = d.t.config.Repo.Heads.NoteStop(brief, c.ID, c.Epoch, c.Force, c.Life)
	case placement.WithdrawStop:
		err = d.t.config.Repo.Heads.WithdrawStop(brief, c.ID, c.Epoch)
	case placement.Depose:
		if err = d.t.config.Repo.Heads.Depose(brief, c.ID, c.Epoch, c.From.Node); err == nil {
			r.Head, err = d.readHead(brief, c.ID)
		}
	case placement.Release:
		_, err = d.t.config.Repo.Heads.Claim(brief, heads.Head{ID: c.ID, Token: c.HeadToken}, heads.Owner{}, c.Unrun)
	case placement.Suspend:
		var h heads.Head
		h, err = d.t.config.Repo.Heads.Suspend(brief, c.ID, c.Rest, d.t.Expiry)
		r.Expires = h.Spec.Expires
	case placement.Rollback:
		if seen := (heads.Head{ID: c.ID, Token: c.HeadToken, RollbackID: c.RollbackID}); c.Restart != nil {
			_, err = d.t.config.Repo.Heads.Restart(brief, seen, *c.Restart)
		} else {
			_, err = d.t.config.Repo.Heads.Rollback(brief, seen, c.Generation)
		}
	case placement.UndoRestart:
		_, err = d.t.config.Repo.Heads.UndoRestart(brief, heads.Head{ID: c.ID, Token: c.HeadToken})
	case placement.Bury:
		if err = d.t.config.Repo.Heads.Remove(brief, c.ID); err == nil {
			r.Head, err = d.readHead(brief, c.ID)
		}
	case placement.Sweep:
		err = request.WhileStoreAnswers(ctx, func(ctx context.Context) error { return d.t.config.Repo.GC.Sweep(ctx, c.ID) })
	}
	switch {
	case errors.Is(err, heads.ErrFenced):
		r.Outcome = placement.Stale
	case errors.Is(err, heads.ErrNotFound) || errors.Is(err, format.ErrCorrupt) || errors.Is(err, keyring.ErrNoKey):
		r.Outcome, r.Error = placement.Failed, err.Error()
	case err != nil:
		r.Outcome, r.Error = placement.Unanswered, err.Error()
	}
	return r
}

func (d dispatcher) readHead(ctx context.Context, id string) (*placement.Head, error) {
	h, err := d.t.Heads.Stored(ctx, id)
	if err == nil && d.t.Heads.lacksUpdate(h) { // A worker takes the actor's limits and rules from the head.
		h, err = d.t.Heads.mendSpec(ctx, id)
	}
	if errors.Is(err, heads.ErrNotFound) {
		err = nil
	}
	return &placement.Head{
		Token: h.Token, Phase: phases[h.State], Epoch: h.Epoch, Owner: lease.Owner(h.Owner), LastOwner: lease.Owner(h.LastOwner),
		LastHeard: h.LastHeard().Node, Due: h.Due, Rest: h.Rest, Needs: string(h.Needs), Memory: h.Footprint.Memory, Cold: h.Footprint.Cold(), Disk: h.Footprint.Disk, Spec: h.Spec,
		Idle: h.Idle(wallclock.Now()), Hot: h.Hot(wallclock.Now()), Afresh: h.Latest().Afresh, Trial: h.Trial != nil, ExitCode: h.ExitCode, Unsent: h.Unsent,
	}, err
}

// retire does what a removal would for a worker that was drained and has long been down. The scheduler asks again if that fails.
func (d dispatcher) retire(name string) {
	key, list := pki.Revocation(pki.Worker, name)
	for holder := range list { // A bundle that was issued since then is a successor's.
		list[holder] -= int64(placement.Remembered / time.Second)
	}
	if err := d.t.config.Revocations.Add(d.t.ctx, key, list); err != nil {
		slog.Warn("cannot revoke a drained worker", "node", name, "error", err)
		return
	}
	slog.Info("revoked a drained worker that has long been down", "node", name)
	d.t.do(func(time.Duration) { d.t.sched.Forget(name) })
}
