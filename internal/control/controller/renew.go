package controller

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/wire"
)

// gatherTime is the least time between two batches of renewals from one controller. A quiet one sends at once.
const gatherTime = 10 * time.Millisecond

// renew answers a worker. Nearly all the work of a renewal is its transport, so a controller
// that does not lead passes many on in one call.
func (s *server) renew(ctx context.Context, req *connect.Request[v1.RenewRequest]) (*connect.Response[v1.RenewResponse], error) {
	if err := mayRenew(ctx, req.Msg); err != nil {
		return nil, err
	}
	l, err := s.awaitLeader(ctx)
	if err != nil {
		return nil, err
	}
	b, index := l.renewals.add(req.Msg)
	if err := await(ctx, b.done); err != nil {
		return nil, err
	}
	if answer := b.answers[index]; answer != nil {
		return connect.NewResponse(answer), nil
	}
	if l.ctx.Err() != nil { // The next leader can fail nothing over until the workers have reported.
		return s.renew(ctx, req)
	}
	// A leader of an earlier release takes no batches.
	if b.err != nil && connect.CodeOf(b.err) != connect.CodeUnimplemented {
		return nil, rpc.Errorf(connect.CodeUnavailable, "the leading controller does not answer: %w", b.err)
	}
	alone := connect.NewRequest(req.Msg)
	alone.Header().Set(callerHeader, string(pki.Worker)+" "+req.Msg.Owner.Node)
	res, err := l.control.Renew(ctx, alone)
	if err != nil {
		return nil, rpc.Errorf(connect.CodeUnavailable, "%s", rpc.Message(err))
	}
	return connect.NewResponse(res.Msg), nil
}

// renewals sends a renewal to renew, unless this controller leads or another has passed it on.
func (s *server) renewals() http.Handler {
	gather := connect.NewUnaryHandler(stetv1connect.ControlServiceRenewProcedure, s.renew, handlerOptions)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.leader.Load().local != nil || r.Header.Get(callerHeader) != "" {
			s.toLeader(w, r)
		} else {
			gather.ServeHTTP(w, r)
		}
	})
}

func mayRenew(ctx context.Context, m *v1.RenewRequest) error {
	if c := callerOf(ctx); c != (caller{pki.Worker, m.Owner.GetNode()}) || m.Owner.GetLease() == "" || m.Address == "" {
		return rpc.Errorf(connect.CodePermissionDenied, "%s may renew only a lease of its own", c.node)
	}
	return nil
}

// A gatherer makes batches of renewals for one leader. Batches overlap, so one that hangs delays none.
type gatherer struct {
	ctx    context.Context
	leader stetv1connect.RelayServiceClient

	mu   sync.Mutex
	open *renewalBatch
	sent time.Time
}

// A renewalBatch has its answers, or its err, once done is closed.
type renewalBatch struct {
	renewals []*v1.RenewRequest
	size     int
	done     chan struct{}
	answers  map[uint32]*v1.RenewResponse
	err      error
}

func (g *gatherer) add(m *v1.RenewRequest) (*renewalBatch, uint32) {
	size := proto.Size(m)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == nil || g.open.size+size > rpc.MaxMessage/16 {
		b := &renewalBatch{done: make(chan struct{})}
		g.open = b
		time.AfterFunc(gatherTime-time.Since(g.sent), func() { g.send(b) })
	}
	b := g.open
	b.renewals, b.size = append(b.renewals, m), b.size+size
	return b, uint32(len(b.renewals) - 1)
}

func (g *gatherer) send(b *renewalBatch) {
	defer close(b.done)
	g.mu.Lock()
	if g.sent = time.Now(); g.open == b {
		g.open = nil
	}
	g.mu.Unlock()
	ctx, cancel := context.WithTimeout(g.ctx, lease.TTL)
	defer cancel()
	req := connect.NewRequest(&v1.RenewAllRequest{Renewals: b.renewals})
	req.Header().Set(callerHeader, string(pki.Controller)) // It is not to be passed on again.
	res, err := g.leader.RenewAll(ctx, req)
	if b.err = err; err == nil {
		b.answers = res.Msg.Answers
	}
}

// A leaseService does the I/O for the leader's side of leases.
type leaseService struct{ *term }

// Renew implements the API. The grant is the reply, and so follows a sync.
func (svc leaseService) Renew(ctx context.Context, req *connect.Request[v1.RenewRequest]) (*connect.Response[v1.RenewResponse], error) {
	if err := mayRenew(ctx, req.Msg); err != nil {
		return nil, err
	}
	if err := await(ctx, svc.serial.trusted); err != nil {
		return nil, err
	}
	svc.clocks.hear(req.Msg.Owner.Node, req.Msg.ClockMs)
	for r := renewalOf(req.Msg); ; {
		if res := svc.grant(r); res != nil {
			return connect.NewResponse(res), svc.sync(ctx)
		}
		if err := svc.checks.look(ctx, r.Owner); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
}

// RenewAll implements the API.
func (svc leaseService) RenewAll(ctx context.Context, req *connect.Request[v1.RenewAllRequest]) (*connect.Response[v1.RenewAllResponse], error) {
	if err := await(ctx, svc.serial.trusted); err != nil {
		return nil, err
	}
	answers := map[uint32]*v1.RenewResponse{}
	for i, m := range req.Msg.Renewals {
		svc.clocks.hear(m.Owner.GetNode(), m.ClockMs)
		if res := svc.grant(renewalOf(m)); res != nil {
			answers[uint32(i)] = res
		}
	}
	return connect.NewResponse(&v1.RenewAllResponse{Answers: answers}), svc.sync(ctx)
}

// Contest implements the API.
func (svc leaseService) Contest(ctx context.Context, req *connect.Request[v1.ContestRequest]) (*connect.Response[v1.ContestResponse], error) {
	var s lease.Standing
	svc.do(func(now time.Duration) {
		s = svc.sched.Contest(now, lease.Owner{Node: callerOf(ctx).node, Lease: req.Msg.Lease})
	})
	return connect.NewResponse(&v1.ContestResponse{Ended: s.Ended, Renewed: s.Renewed, SilenceMs: s.Silence.Milliseconds()}), svc.sync(ctx)
}

// grant returns the answer to send after a sync, or nil if the lease's record must be read first.
func (svc leaseService) grant(r placement.Renewal) *v1.RenewResponse {
	var state lease.State
	res := &v1.RenewResponse{Floor: wire.Level}
	if time.Since(svc.start) > present { // The first nodes to be heard may share the leader's machine.
		if now, sure := svc.clocks.present(); sure {
			res.PresentMs = now.UnixMilli()
			wallclock.Agree(res.PresentMs, time.Now()) // The leader dates rollbacks and forks.
		}
	}
	svc.do(func(now time.Duration) {
		state, res.ReportVersion = svc.sched.Renew(now, r)
		res.Keeps = svc.sched.Keeps(r.Owner.Node)
		res.ClusterVersion, res.Cordon = uint32(svc.sched.Version()), svc.sched.CordonOf(r.Owner.Node)
	})
	if state == lease.Unlisted {
		return nil
	}
	if res.Closed = state != lease.Listed; !res.Closed && r.Capacity.Leaving {
		svc.look(func(now time.Duration) {
			v, _ := svc.sched.Node(now, r.Owner.Node)
			res.Drained = v.Leaving && v.Empty && svc.sched.Warm()
		})
	}
	return res
}

func renewalOf(m *v1.RenewRequest) placement.Renewal {
	return placement.Renewal{
		Owner: lease.Owner{Node: m.Owner.GetNode(), Lease: m.Owner.GetLease()}, Seq: m.StoreSeq, Address: m.Address,
		Capacity: placement.Capacity{
			Memory: m.MemoryBytes, MemoryFree: m.MemoryFreeBytes, Disk: m.DiskBytes, DiskFree: m.DiskFreeBytes, CPUs: int(m.Cpus), StoreAway: m.StoreAway,
			Fault: m.Fault, Stalled: time.Duration(m.StalledMs) * time.Millisecond, Leaving: m.Leaving, Version: version.Of(m.Version),
		},
		Report: reportOf(m.Report), Features: string(m.Features), ClusterVersion: version.Of(m.ClusterVersion), Calm: time.Duration(m.CalmMs) * time.Millisecond,
	}
}
