package leader

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
)

// Workers are told whom to follow one after another, at a pace that gives each so long, within these bounds for a round.
const followEach, followSoonest, followLatest = 30 * time.Millisecond, 2 * time.Second, time.Minute

// followLook is how soon a round notices that an actor which is ahead of the store has lost its follower.
const followLook = 250 * time.Millisecond

// tellFollowers returns when the term ends.
func (d dispatcher) tellFollowers() {
	if chans.Await(d.t.ctx, d.t.warm) != nil {
		return
	}
	for d.t.ctx.Err() == nil {
		d.followRound()
	}
}

// followRound tells each worker once, and those at once whose actors get another follower meanwhile.
func (d dispatcher) followRound() {
	var lists map[string]*placement.FollowList
	tell := func(address string) {
		if list := lists[address]; list != nil {
			go func() { _ = d.tellFollower(address, list) }() // The next round tells it again.
		}
	}
	pause := func() {
		for d.t.yieldLock(0); d.t.sched.Swamped() && d.t.ctx.Err() == nil; {
			d.t.yieldLock(followLook)
		}
	}
	decide := func() {
		var followers placement.Followers
		d.t.look(func(time.Duration) { followers = d.t.sched.FollowersWithPauses(pause) })
		d.t.do(func(time.Duration) {}) // That writes the names of the new followers.
		for _, c := range followers.Changes {
			slog.Info("replaced a hot actor's follower", "actor", c.Actor, "from", c.From, "to", c.To, "reason", c.Reason)
		}
		lists = followers.Lists()
		for address, list := range lists {
			if list.Urgent {
				tell(address)
			}
		}
	}
	decide()
	left, began := slices.Collect(maps.Keys(lists)), time.Now()
	each, looked := min(followEach, followLatest/time.Duration(len(left)+1)), began
	for (len(left) > 0 || time.Since(began) < followSoonest) && timers.Sleep(d.t.ctx, each) == nil {
		if len(left) > 0 {
			tell(left[0])
			left = left[1:]
		}
		if lost := false; time.Since(looked) > followLook {
			if d.t.look(func(time.Duration) { lost = d.t.sched.FollowerLost() }); lost {
				decide()
			}
			looked = time.Now()
		}
	}
}

func (d dispatcher) tellFollower(address string, list *placement.FollowList) error {
	req := &v1.FollowRequest{Ids: list.IDs, Followers: list.Followers, Keys: d.ringsOf(list.Mirrored), BilledStore: !d.t.config.OwnStore}
	ctx, cancel := context.WithTimeout(d.t.ctx, followSoonest)
	defer cancel()
	_, err := d.t.config.Clients.Worker(address).Follow(ctx, connect.NewRequest(req))
	return err
}

// ringsOf leaves to the next round those that the store does not give at once.
func (d dispatcher) ringsOf(ids []string) (rings [][]byte) {
	ctx, cancel := context.WithTimeout(d.t.ctx, followLook)
	defer cancel()
	for _, id := range ids {
		if ring := d.t.Heads.ringOf(ctx, id); ring != nil {
			rings = append(rings, ring)
		}
	}
	return rings
}
