package controller

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
)

// Workers are told whom to follow one after another, at a pace that gives each so long, within these bounds for a round.
const followEach, followSoonest, followLatest = 30 * time.Millisecond, 2 * time.Second, time.Minute

// tellFollowers returns when the term ends.
func (t *term) tellFollowers() {
	if await(t.ctx, t.warm) != nil {
		return
	}
	for t.ctx.Err() == nil {
		var followers placement.Followers
		t.look(func(time.Duration) { followers = t.sched.Followers() })
		lists := followers.Lists()
		round := min(time.Duration(len(lists))*followEach, followLatest)
		var calls errgroup.Group
		for address, ids := range lists {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(t.ctx, followSoonest)
				defer cancel()
				_, err := t.worker(address).Follow(ctx, connect.NewRequest(&v1.FollowRequest{Ids: ids}))
				return err
			})
			_ = timers.Sleep(t.ctx, round/time.Duration(len(lists)))
		}
		_ = calls.Wait() // The next round tells them again.
		_ = timers.Sleep(t.ctx, followSoonest-round)
	}
}
