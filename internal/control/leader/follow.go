package leader

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
)

// Workers are told whom to follow one after another, at a pace that gives each so long, within these bounds for a round.
const followEach, followSoonest, followLatest = 30 * time.Millisecond, 2 * time.Second, time.Minute

// tellFollowers returns when the term ends.
func (d dispatcher) tellFollowers() {
	if chans.Await(d.t.ctx, d.t.warm) != nil {
		return
	}
	for d.t.ctx.Err() == nil {
		var followers placement.Followers
		d.t.do(func(time.Duration) { followers = d.t.sched.Followers() })
		lists := followers.Lists()
		round := min(time.Duration(len(lists))*followEach, followLatest)
		var calls errgroup.Group
		for _, urgent := range []bool{true, false} {
			for address, list := range lists {
				if list.Urgent == urgent {
					calls.Go(func() error { return d.tellFollower(address, list) })
				}
				if !urgent {
					_ = timers.Sleep(d.t.ctx, round/time.Duration(len(lists)))
				}
			}
		}
		_ = calls.Wait() // The next round tells them again.
		_ = timers.Sleep(d.t.ctx, followSoonest-round)
	}
}

func (d dispatcher) tellFollower(address string, list *placement.FollowList) error {
	ctx, cancel := context.WithTimeout(d.t.ctx, followSoonest)
	defer cancel()
	_, err := d.t.config.Clients.Worker(address).Follow(ctx, connect.NewRequest(&v1.FollowRequest{Ids: list.IDs, Followers: list.Followers}))
	return err
}
