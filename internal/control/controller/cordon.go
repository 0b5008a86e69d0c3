package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

// A drainService empties workers.
type drainService struct{ *term }

// cordon changes all the named workers and puts next in line, or does nothing.
// In the first case it calls before, if that is not nil, with the lock held.
func (svc drainService) cordon(ctx context.Context, try *request.Attempt, names, next []string, on bool, before func(time.Duration)) (err error) {
	if len(names) == 0 {
		return rpc.Errorf(connect.CodeInvalidArgument, "no node is named: name at least one worker")
	}
	if err := svc.awaitIndex(ctx, svc.usable); err != nil {
		return err
	}
	if err := svc.awaitWorkers(ctx, slices.Concat(names, next)...); err != nil {
		return err
	}
	svc.do(func(now time.Duration) {
		if try.Earlier != nil {
			return
		}
		for _, name := range slices.Concat(names, next) {
			if _, ok := svc.sched.Node(now, name); !ok {
				err = rpc.Errorf(connect.CodeNotFound, "no worker is named %.80q: stet node ls shows those there are", name)
				return
			}
		}
		if before != nil {
			before(now)
		}
		try.MarkLocked(ledger.Mark{})
		for _, name := range names {
			svc.sched.Cordon(name, on)
		}
		for _, name := range next {
			svc.sched.Line(name)
		}
	})
	return cmp.Or(svc.sync(ctx), err)
}

// Uncordon implements the API.
func (svc drainService) Uncordon(ctx context.Context, req *connect.Request[v1.UncordonRequest]) (*connect.Response[v1.UncordonResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.UncordonResponse, error) {
		err := svc.cordon(ctx, try, req.Msg.Nodes, nil, false, nil)
		for since := time.Now(); err == nil && svc.telling(req.Msg.Nodes, since); {
			err = timers.Sleep(ctx, again)
		}
		return &v1.UncordonResponse{}, err
	})
}

// telling reports whether one of the workers is about to hear of the change to its cordon that was made at since.
func (t *term) telling(names []string, since time.Time) (telling bool) {
	t.look(func(now time.Duration) {
		telling = slices.ContainsFunc(names, func(name string) bool { v, _ := t.sched.Node(now, name); return v.Uninformed })
	})
	return telling && time.Since(since) < lease.TTL
}
