package proxy

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
)

const (
	// An attempt that lasts for servedAfter, other than in connecting, was being served.
	servedAfter = time.Second
	// After cutOffAfter without a way to a worker that the leader hears, a controller sends its caller to another.
	cutOffAfter = 8 * time.Second
	// restPoll is the pause between two looks at an actor that runs nowhere.
	restPoll = 200 * time.Millisecond
)

// A pursuit is the attempts of one call at the workers that an actor has.
type pursuit struct {
	proxy *Proxy
	// lasting says that the call is one that takes its time when all is well.
	lasting bool
	retries request.Retrier
	// cutOff is since when attempts have got no answer, one straight after the other, and ended when the last did.
	cutOff, ended time.Time
}

// attempt calls try. It reports whether the call is over, and how.
func (p *pursuit) attempt(ctx context.Context, try func() error) (over bool, _ error) {
	began := time.Now()
	err := try()
	if err == nil || isOvertaken(err) {
		return true, err
	}
	timeout, ok := errors.AsType[net.Error](err)
	served := p.lasting && time.Since(began) > servedAfter && (!ok || !timeout.Timeout())
	if served {
		p.retries = request.Retrier{}
	}
	// The leader makes calls wait for an actor whose worker it does not hear.
	if served || connect.IsWireError(err) {
		p.cutOff = time.Now()
	} else if began.Sub(p.ended) > servedAfter {
		p.cutOff = began
	}
	if p.ended = time.Now(); p.ended.Sub(p.cutOff) > cutOffAfter && !p.proxy.config.Leader.IsLocal() {
		return true, connect.NewWireError(connect.CodeUnavailable, errors.New("this controller cannot reach the actor's worker: "+rpc.Message(err)))
	}
	err = p.retries.After(ctx, err)
	return err != nil, err
}

// atWorker calls try with the route to an actor's worker, again whenever the actor
// has left it. It replaces the actor's name with its ID.
func (s *Proxy) atWorker(ctx context.Context, name *string, try func(to route) error) error {
	return s.throughSuspensions(ctx, name, func() bool { return false }, try)
}

// throughSuspensions is atWorker, but waits for a suspended actor to be resumed if underWay says so.
func (s *Proxy) throughSuspensions(ctx context.Context, name *string, underWay func() bool, try func(to route) error) error {
	p, to := pursuit{proxy: s, lasting: true}, route{}
	for where := (&v1.LocateRequest{Name: *name}); ; {
		where.Impatient = where.Id == "" && !underWay()
		where.Attached = underWay() && (where.Id != "" || request.StartOf(ctx).Attempt > 1)
		at, err := s.locate(ctx, where)
		over := false
		switch rest := at.GetRest(); {
		case err != nil:
		case rest == "":
			*name, to = at.Id, route{at.Address, cmp.Or(to.epoch, at.Epoch)}
			over, err = p.attempt(ctx, func() error {
				defer s.watch(at)()
				return try(to)
			})
		case rest == request.Suspended && underWay():
			err = timers.Sleep(ctx, restPoll)
		default:
			err = request.AtRest(where.Name, rest)
		}
		if over || err != nil {
			return err
		}
	}
}

// locate asks the leader where an actor is. From then on req holds its ID.
func (s *Proxy) locate(ctx context.Context, req *v1.LocateRequest) (*v1.LocateResponse, error) {
	if req.Id == "" {
		req.Id, _ = request.BindingOf(ctx).Actor()
	}
	res, err := s.config.Leader.Locate(ctx, req)
	if err == nil && req.Id == "" {
		err = request.Bind(ctx, s.config.Leader, req.Name, res.Id)
	}
	if err == nil {
		req.Id = res.Id
	}
	return res, err
}

// atFiles is atWorker for a command that an actor's saved files will do for, if it does not run.
func (s *Proxy) atFiles(ctx context.Context, start *v1.ExecStart, try func(to route) error) error {
	p := pursuit{proxy: s}
	for where := (&v1.LocateRequest{Name: start.Name, Pending: true, Reader: true}); ; {
		where.Impatient = where.Id == ""
		at, err := s.locate(ctx, where)
		if err != nil {
			return err
		}
		start.Name, start.SavedFiles = at.Id, at.Reader != ""
		if over, err := p.attempt(ctx, func() error { return try(route{address: cmp.Or(at.Reader, at.Address)}) }); over {
			return err
		}
	}
}
