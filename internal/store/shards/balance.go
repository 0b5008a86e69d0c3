package shards

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file has a node that is fuller than the others hand them some of its shards.

const (
	// overfull is by how much a node's share in use may pass the mean, and by how much it must pass that of a node which it gives a shard.
	overfull = 1.06
	// balanceBatch is how many shards of one group are looked at in a row.
	balanceBatch = 256
	// mostFruitless is after how many groups without a move a round ends.
	mostFruitless = 8
)

func (k *Keeper) balanceForever(ctx context.Context) {
	for wait := k.Pace.Audit; timers.Sleep(ctx, wait) == nil; {
		wait = k.Pace.Audit
		if k.inUse() && k.balance(ctx) {
			wait = 5 * noticeEvery // By then their room is free, and has been measured.
		}
	}
}

// balance moves up to the node's excess over the mean, and reports whether it has moved anything.
func (k *Keeper) balance(ctx context.Context) (moved bool) {
	v, mine := k.look(), k.View.FillOf(k.Local.Self.ID)
	var sum, count float64
	for _, site := range v.sites {
		if v.active(site.Name) {
			if !k.well(site.ID) {
				return false // Its repair may be about to begin, and comes first.
			}
			sum, count = sum+settledShare(k.View.FillOf(site.ID), 0), count+1
		}
	}
	mean := sum / count
	if !v.active(k.Local.Self.Name) || settledShare(mine, 0) <= overfull*mean {
		return false
	}
	var mu sync.Mutex
	var given int64
	taken, before := map[roster.NodeID]int64{}, map[roster.NodeID]member.Fill{}
	// pick goes by the gossip, or by what it has sent a node if the gossip does not show that yet.
	pick := func(s *catalog.Stripe, shard int) (to roster.NodeID, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		size := s.Extent(shard).Size
		limit := settledShare(mine, -given) / overfull
		if settledShare(mine, -given-size) < mean {
			return 0, false
		}
		to, ok = v.target(v.weighed(func(site roster.Site) int64 {
			now := k.View.FillOf(site.ID)
			if taken[site.ID] == 0 {
				before[site.ID] = now
			}
			share := max(settledShare(now, size), settledShare(before[site.ID], taken[site.ID]+size))
			return min(site.Free, int64((limit-share)*float64(sizeOf(now))))
		}), s, shard, s.Code.PerZone())
		if ok {
			given, taken[to] = given+size, taken[to]+size
		}
		return to, ok
	}
	fruitless := 0
	for _, group := range rand.Perm(k.View.Groups()) {
		var moves atomic.Int64
		_ = each(ctx, k.someStripes(ctx, group), rebuildsAtOnce, func(s catalog.Stripe) error { // What fails stays here.
			if shard := slices.IndexFunc(s.Shards, k.holds); shard >= 0 && len(v.strays(&s)) == 0 && k.look().layout == v.layout {
				if node, ok := pick(&s, shard); ok {
					if to, _ := v.of.ByID(node); k.move(ctx, group, &s, shard, to) == nil {
						moves.Add(1)
					}
				}
			}
			return nil
		})
		if moves.Load() > 0 {
			moved, fruitless = true, 0
		} else if fruitless++; fruitless == mostFruitless {
			break
		}
	}
	return moved
}

// settledShare returns the share of a node's room in use once it has all that it lacks, and so many bytes more.
func settledShare(f member.Fill, more int64) float64 {
	return float64(f.Used-f.Dead+f.Owed+more) / float64(max(1, sizeOf(f)))
}

// someStripes returns some of a group's stripes that have a shard here, or none if it does not answer.
func (k *Keeper) someStripes(ctx context.Context, group int) []catalog.Stripe {
	mine, _ := k.Catalog.Shards(ctx, group, catalog.ShardQuery{Holder: k.Local.Self.Name})
	var q catalog.ShardQuery
	for _, i := range rand.Perm(len(mine.Holdings))[:min(len(mine.Holdings), balanceBatch)] {
		q.Stripes = append(q.Stripes, mine.Holdings[i].Stripe)
	}
	report, _ := k.Catalog.Shards(ctx, group, q)
	return report.Stripes
}
