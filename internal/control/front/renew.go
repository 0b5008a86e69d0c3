package front

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/lease"
)

// gatherTime is the least time between two batches of renewals from one controller. A quiet one sends at once.
const gatherTime = 10 * time.Millisecond

// renew answers a worker. Nearly all the work of a renewal is its transport, so a controller
// that does not lead passes many on in one call.
func (s *Link) renew(ctx context.Context, req *connect.Request[v1.RenewRequest]) (*connect.Response[v1.RenewResponse], error) {
	if err := caller.MayRenew(ctx, req.Msg); err != nil {
		return nil, err
	}
	l, err := s.awaitLeader(ctx)
	if err != nil {
		return nil, err
	}
	b, index := l.renewals.add(req.Msg)
	if err := chans.Await(ctx, b.done); err != nil {
		return nil, err
	}
	if answer := b.answers[index]; answer != nil {
		return connect.NewResponse(answer), nil
	}
	if l.ctx.Err() != nil { // The next leader can fail nothing over until the workers have reported.
		return s.renew(ctx, req)
	}
	if b.err != nil {
		return nil, rpc.Errorf(connect.CodeUnavailable, "the leading controller does not answer: %w", b.err)
	}
	// A batch does not wait for a lease's record to be read.
	alone := connect.NewRequest(req.Msg)
	alone.Header().Set(callerHeader, string(pki.Worker)+" "+req.Msg.Owner.Node)
	res, err := l.control.Renew(ctx, alone)
	if err != nil {
		return nil, rpc.Errorf(connect.CodeUnavailable, "%s", rpc.Message(err))
	}
	return connect.NewResponse(res.Msg), nil
}

// renewals sends a renewal to renew, unless this controller leads or another has passed it on.
func (s *Link) renewals() http.Handler {
	gather := connect.NewUnaryHandler(stetv1connect.ControlServiceRenewProcedure, s.renew, HandlerOptions)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.leader.Load().local != nil || r.Header.Get(callerHeader) != "" {
			s.toLeader(w, r)
		} else {
			gather.ServeHTTP(w, r)
		}
	})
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
