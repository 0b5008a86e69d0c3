package leader

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

// Leases does the I/O for the leader's side of leases.
type Leases struct{ t *Term }

// Leases returns those of the term.
func (t *Term) Leases() Leases { return Leases{t} }

// Renew implements the API. The grant is the reply, and so follows a sync.
func (l Leases) Renew(ctx context.Context, req *connect.Request[v1.RenewRequest]) (*connect.Response[v1.RenewResponse], error) {
	if err := caller.MayRenew(ctx, req.Msg); err != nil {
		return nil, err
	}
	if err := l.t.admit(req.Msg.Owner.Node, req.Msg.Version); err != nil {
		return nil, err
	}
	if err := chans.Await(ctx, l.t.serial.Trusted()); err != nil {
		return nil, err
	}
	l.t.Clocks.Hear(req.Msg.Owner.Node, req.Msg.ClockMs)
	// No actor may start from a store that has gone back. A mere doubt holds up only a new lease, which needs the store anyway.
	pulse, doubt := l.t.heedReceipt(ctx, req.Msg.Pulse)
	if errors.Is(doubt, recovery.ErrWentBack) {
		return nil, doubt
	}
	for r := renewalOf(req.Msg); ; {
		if res := l.grant(r, pulse); res != nil {
			return connect.NewResponse(res), l.t.Sync(ctx)
		} else if doubt != nil {
			return nil, doubt
		}
		if err := l.t.checks.look(ctx, r.Owner); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
}

// RenewAll implements the API.
func (l Leases) RenewAll(ctx context.Context, req *connect.Request[v1.RenewAllRequest]) (*connect.Response[v1.RenewAllResponse], error) {
	if err := chans.Await(ctx, l.t.serial.Trusted()); err != nil {
		return nil, err
	}
	answers := map[uint32]*v1.RenewResponse{}
	for i, m := range req.Msg.Renewals {
		if l.t.admit(m.Owner.GetNode(), m.Version) != nil {
			continue // It is sent again alone, and then told why.
		}
		l.t.Clocks.Hear(m.Owner.GetNode(), m.ClockMs)
		pulse, doubted := l.t.exchangeReceipt(m.Pulse)
		if doubted != nil {
			continue // It is sent again alone.
		}
		if res := l.grant(renewalOf(m), pulse); res != nil {
			answers[uint32(i)] = res
		}
	}
	return connect.NewResponse(&v1.RenewAllResponse{Answers: answers}), l.t.Sync(ctx)
}

// Contest implements the API.
func (l Leases) Contest(ctx context.Context, req *connect.Request[v1.ContestRequest]) (*connect.Response[v1.ContestResponse], error) {
	var s lease.Standing
	l.t.do(func(now time.Duration) {
		s = l.t.sched.Contest(now, lease.Owner{Node: caller.Of(ctx).Node, Lease: req.Msg.Lease})
	})
	return connect.NewResponse(&v1.ContestResponse{Ended: s.Ended, Renewed: s.Renewed, SilenceMs: s.Silence.Milliseconds()}), l.t.Sync(ctx)
}

// grant returns the answer to send after a sync, or nil if the lease's record must be read first.
func (l Leases) grant(r placement.Renewal, pulse string) *v1.RenewResponse {
	var state lease.State
	res := &v1.RenewResponse{TakesChanges: true, Pulse: pulse}
	if time.Since(l.t.start) > Present { // The first nodes to be heard may share the leader's machine.
		if now, sure := l.t.Clocks.present(); sure {
			res.PresentMs = now.UnixMilli()
			wallclock.Agree(res.PresentMs, time.Now()) // The leader dates rollbacks and forks.
		}
	}
	l.t.do(func(now time.Duration) {
		state, res.ReportVersion = l.t.sched.Renew(now, r)
		res.Storm = l.t.sched.Storm()
		res.Keeps, res.Detours = l.t.sched.Keeps(r.Owner.Node), l.t.sched.Detours(r.Owner.Node)
		res.ClusterVersion, res.Cordon = uint32(l.t.sched.Version()), l.t.sched.CordonOf(r.Owner.Node)
	})
	if state == lease.Unlisted {
		return nil
	}
	if res.Closed = state != lease.Listed; !res.Closed && r.Capacity.Leaving {
		l.t.look(func(now time.Duration) {
			v, _ := l.t.sched.Node(now, r.Owner.Node)
			res.Drained = v.Leaving && v.Empty && l.t.sched.Warm()
		})
	}
	return res
}

func renewalOf(m *v1.RenewRequest) placement.Renewal {
	return placement.Renewal{
		Owner: lease.Owner{Node: m.Owner.GetNode(), Lease: m.Owner.GetLease()}, Seq: m.StoreSeq, Address: m.Address, Zone: m.Zone, Cordon: m.Cordon,
		Capacity: placement.Capacity{
			Memory: m.MemoryBytes, MemoryFree: m.MemoryFreeBytes, SwapFree: m.SwapFreeBytes, Disk: m.DiskBytes, DiskFree: m.DiskFreeBytes, CPUs: int(m.Cpus), Load: float64(m.Load), StoreAway: m.StoreAway,
			Fault: m.Fault, Stalled: time.Duration(m.StalledMs) * time.Millisecond, Leaving: m.Leaving, Version: version.Of(m.Version),
		},
		Report: reportOf(cmp.Or(m.Report, m.Changes)), Features: string(m.Features), ClusterVersion: version.Of(m.ClusterVersion), Calm: time.Duration(m.CalmMs) * time.Millisecond,
		Restarting: m.Restarting,
	}
}

func (l Leases) observe(o lease.Owner, r lease.Record) {
	l.t.do(func(now time.Duration) { l.t.sched.Observe(now, o, r) })
}
