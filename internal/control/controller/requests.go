package controller

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

// requestKeys lie outside the index, so that a new leader grants leases before it has read them.
const requestKeys = "/stet/v1/requests/"

// A requestIndex keeps the request ids of a term in etcd.
type requestIndex struct{ t *term }

func (x requestIndex) Do(f func())                    { x.t.do(func(time.Duration) { f() }) }
func (x requestIndex) Sync(ctx context.Context) error { return x.t.sync(ctx) }

func (x requestIndex) PutLocked(e ledger.Entry, tied bool) {
	x.t.next.entries = append(x.t.next.entries, entry{key: requestKeys + e.Key, value: e, tied: tied})
}

func (x requestIndex) DeleteLocked(key string) {
	x.t.next.entries = append(x.t.next.entries, entry{key: requestKeys + key})
}

func (x requestIndex) Describe(ctx context.Context, id string) (*v1.Actor, error) {
	if err := x.t.informed(ctx); err != nil {
		return nil, err
	}
	var v placement.View
	var ok bool
	if x.t.look(func(now time.Duration) { v, ok = x.t.sched.View(now, id) }); !ok {
		return nil, nil
	}
	if err := x.t.awaitGateway(ctx, v); err != nil {
		return nil, err
	}
	return actorOf(v, x.t.gateway()), nil
}

func (t *term) loadRequests() {
	var entries []ledger.Entry
	err := retry.Do(t.ctx, 200*time.Millisecond, 200*time.Millisecond, func() error {
		entries = nil
		err := t.scan(t.ctx, requestKeys, func(_ string, value []byte) error { return appendJSON(&entries, value) })
		if err != nil && t.ctx.Err() == nil {
			slog.Warn("cannot read the request ids", "error", err)
		}
		return err
	})
	if err == nil {
		t.requests.Load(entries)
	}
}

// once is [request.Once] for the caller's tenant.
func once[T any, Res interface {
	*T
	proto.Message
}](ctx context.Context, t *term, req request.Message, serve func(*request.Attempt) (Res, error)) (*connect.Response[T], error) {
	return request.Once(ctx, t.requests, tenantOf(ctx), req, serve)
}

// subject returns the ID of the actor that a call is about, which after a mark is not whichever has the name now.
func (t *term) subject(ctx context.Context, try *request.Attempt, name string) (string, error) {
	if try.Earlier != nil {
		return try.Earlier.Actor, t.informed(ctx)
	}
	v, err := t.lookup(ctx, name)
	return v.ID, err
}
