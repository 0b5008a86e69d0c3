package leader

import (
	"context"
	"log/slog"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

// A requestIndex keeps the request ids of a term in etcd.
type requestIndex struct{ t *Term }

func (x requestIndex) Do(f func())                    { x.t.do(func(time.Duration) { f() }) }
func (x requestIndex) Sync(ctx context.Context) error { return x.t.Sync(ctx) }

func (x requestIndex) PutLocked(e ledger.Entry, tied bool) {
	x.t.queueLocked(index.PutRequest(e, tied))
}

func (x requestIndex) DeleteLocked(key string) {
	x.t.queueLocked(index.DeleteRequest(key))
}

func (x requestIndex) Describe(ctx context.Context, id string) (*v1.Actor, error) {
	if err := x.t.Informed(ctx); err != nil {
		return nil, err
	}
	var v placement.View
	var ok bool
	if x.t.look(func(now time.Duration) { v, ok = x.t.sched.View(now, id) }); !ok {
		return nil, nil
	}
	if err := x.t.Members.AwaitGateway(ctx, v); err != nil {
		return nil, err
	}
	return ActorOf(v, x.t.Members.Gateway()), nil
}

func (x requestIndex) load() {
	t := x.t
	var entries []ledger.Entry
	err := retry.Do(t.ctx, 200*time.Millisecond, 200*time.Millisecond, func() (err error) {
		entries, err = t.config.Index.LoadRequests(t.ctx)
		if err != nil && t.ctx.Err() == nil {
			slog.Warn("cannot read the request ids", "error", err)
		}
		return err
	})
	if err == nil {
		t.Requests.Load(entries)
	}
}
