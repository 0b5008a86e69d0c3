package shards

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file has a group's leader move shards off the nodes that are away or leaving, and out of zones that have too many.

const (
	passEvery = 200 * time.Millisecond
	// movesAtOnce bounds the moves that one node orders. Their targets set the pace.
	movesAtOnce = 32
	// mostMoves bounds one pass, so that the next can put newly endangered stripes first.
	mostMoves = 4096
	// roomyBelow is the share of its room up to which a node takes shards that belong in another zone.
	roomyBelow = 0.7
	// copiesBelow is the share of its room that a store may fill to let nodes leave. It still takes new actors then.
	copiesBelow = 0.8
)

// errNoPlace means that a stripe must stay as it is until the store's nodes change.
var errNoPlace = errors.New("no node can take the shard")

// passes has the last look at each group that this node leads.
type passes struct {
	mu   sync.Mutex
	last map[int]pass
}

type pass struct {
	layout uint64
	// at is when it was made, and since when the first with that layout was.
	at, since time.Time
	// left counts the stripes whose shards have yet to move, and stuck those that found no place.
	left, stuck int
}

func (p *passes) with(group int, change func(*pass)) pass {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.last[group]
	change(&last)
	p.last[group] = last
	return last
}

func (p *passes) keepOnly(groups []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.last, func(group int, _ pass) bool { return !slices.Contains(groups, group) })
}

// Stranded returns how many stripes of the groups that this node leads have a shard without a proper place.
func (k *Keeper) Stranded() (count int) {
	k.passes.mu.Lock()
	defer k.passes.mu.Unlock()
	for _, p := range k.passes.last {
		count += p.stuck
	}
	return count
}

func (k *Keeper) checkPasses() error {
	for group := range k.View.Groups() {
		switch last := k.passes.with(group, func(*pass) {}); {
		case !k.leads(group):
		case last.layout != k.look().layout:
			return fmt.Errorf("group %d: the places of its shards are not checked yet", group)
		case last.left > 0:
			return fmt.Errorf("group %d: shards of %d objects are moving", group, last.left)
		}
	}
	return nil
}

func (k *Keeper) evacuateForever(ctx context.Context) {
	for timers.Sleep(ctx, timers.UntilBeat(passEvery)) == nil {
		if !k.inUse() {
			continue
		}
		k.turns.sample(k.delay())
		var jobs []job
		led := slices.DeleteFunc(slices.Clone(k.Local.Host.Groups()), func(group int) bool { return !k.leads(group) })
		k.passes.keepOnly(led)
		for _, group := range led {
			jobs = append(jobs, k.misplaced(group)...)
		}
		k.endangeredFirst(jobs)
		err := each(ctx, jobs[:min(len(jobs), mostMoves)], movesAtOnce, func(j job) error {
			err := k.settle(ctx, j.Group, j.Stripe)
			stuck := errors.Is(err, errNoPlace)
			if err != nil && !stuck {
				return err
			}
			k.passes.with(j.Group, func(p *pass) {
				if p.left--; stuck {
					p.stuck++
				}
			})
			return nil
		})
		if err != nil && ctx.Err() == nil {
			k.Local.Log.Warn("cannot move all shards yet", "err", err)
			_ = timers.Sleep(ctx, time.Second)
		}
	}
}

// misplaced returns the stripes of a group led here that need moves, if there is reason to look.
func (k *Keeper) misplaced(group int) (jobs []job) {
	v, last := k.look(), k.passes.with(group, func(*pass) {})
	routine, now := last.layout == v.layout && last.left == 0, pass{layout: v.layout, at: time.Now()}
	if routine && time.Since(last.at) < k.Pace.Audit {
		return nil
	}
	if now.since = last.since; last.layout != v.layout {
		now.since = now.at
	}
	// An upload that was planned for an earlier layout can be committed for as long as its plan lives.
	settled := routine && last.stuck == 0 && last.at.Sub(last.since) > 2*planLife
	var found []catalog.Stripe
	err := k.Local.Host.View(group, func(state catalog.View) error {
		holders, err := state.Holders()
		if err != nil || settled && len(slices.DeleteFunc(holders, v.active)) == 0 {
			return err
		}
		return state.Stripes(func(s catalog.Stripe) {
			if len(v.strays(&s)) > 0 {
				found = append(found, s)
			}
		})
	})
	if err != nil {
		return nil // The replica has no state yet, or the node is about to fail.
	}
	for _, s := range found {
		if _, err := v.nextStep(group, &s); errors.Is(err, errNoPlace) {
			now.stuck++
		} else if now.left++; k.margin(&s) >= 0 {
			jobs = append(jobs, job{Group: group, Stripe: s})
		}
	}
	k.passes.with(group, func(p *pass) { *p = now })
	return jobs
}

// strays returns the shards of a stripe that should be elsewhere: first those whose holders are not active, and then those of crowded zones.
func (v *survey) strays(s *catalog.Stripe) []int {
	var homeless, crowded []int
	inZone := map[string]int{}
	for i, shard := range s.Shards {
		if zone := v.byName[shard.Holder].Domain(); !v.active(shard.Holder) {
			homeless = append(homeless, i)
		} else if inZone[zone]++; inZone[zone] > s.Code.PerZone() {
			crowded = append(crowded, i)
		}
	}
	return append(homeless, crowded...)
}

// target returns a node among the sites that can take one of a stripe's shards.
func (v *survey) target(sites []roster.Site, s *catalog.Stripe, shard, perZone int) (roster.NodeID, bool) {
	var others []roster.NodeID
	var holders []string
	for i, other := range s.Shards {
		if holders = append(holders, other.Holder); i != shard && v.active(other.Holder) {
			others = append(others, v.byName[other.Holder].ID)
		}
	}
	sites = slices.DeleteFunc(slices.Clone(sites), func(site roster.Site) bool { return site.Name == s.Shards[shard].Holder })
	if nodes := v.sets().extend(v.sets().nearest(holders...), sites, others, len(others)+1, perZone); len(nodes) > len(others) {
		return nodes[len(others)], true
	}
	return 0, false
}

// A step moves one shard to a node. Without a node, it turns the stripe into copies.
type step struct {
	shard int
	to    roster.NodeID
}

// nextStep says what to do for a stripe that has strays.
func (v *survey) nextStep(group int, s *catalog.Stripe) (step, error) {
	strays := v.strays(s)
	shard, homeless, leaving := strays[0], 0, false
	for _, i := range strays {
		if m, member := v.byName[s.Shards[i].Holder]; !member || m.Leaving {
			shard, leaving, homeless = i, true, homeless+1
		} else if m.Away {
			homeless++
		}
	}
	if to, ok := v.target(v.sites, s, shard, s.Code.PerZone()); ok {
		return step{shard, to}, nil
	}
	_, couldFit := v.target(v.weighed(func(roster.Site) int64 { return 1 }), s, shard, s.Code.PerZone())
	mayReturn := slices.ContainsFunc(v.sites, func(site roster.Site) bool { return site.Away && !site.Leaving })
	mayCopy := !couldFit && v.affordsCopies(group)
	if mayCopy && !mayReturn { // The store has become too small for the code.
		return step{}, nil
	}
	allRoomy := true
	roomy := v.weighed(func(site roster.Site) int64 {
		if v.fills[site.ID].Share < roomyBelow {
			return site.Free
		}
		allRoomy = allRoomy && !v.active(site.Name)
		return 0
	})
	perZone := s.Code.Parity // The stripe then still outlives any zone.
	if !couldFit {
		perZone = s.Code.Shards() // A zone is down, and the shard is better anywhere than nowhere.
	}
	if to, ok := v.target(roomy, s, shard, perZone); ok && homeless > 0 {
		return step{shard, to}, nil
	}
	if mayCopy && leaving || !couldFit && allRoomy && s.Code.Parity-homeless < safeMargin {
		return step{}, nil
	}
	return step{}, errNoPlace
}

// affordsCopies reports whether the active members have room for all stripes as copies, and a group's holders for more of them.
func (v *survey) affordsCopies(group int) bool {
	growth := float64(roster.Copies*erasure.WideV5.Data)/float64(erasure.WideV5.Shards()) - 1 // That of the thriftiest code.
	var needed, size float64
	for _, site := range v.sites {
		f := v.fills[site.ID]
		if needed += growth * float64(f.Apart-f.Dead); v.active(site.Name) {
			needed, size = needed+float64(f.Used+f.Owed-f.Dead), size+float64(sizeOf(f))
		} else {
			needed += float64(f.Apart - f.Dead)
		}
	}
	return needed < copiesBelow*size && !slices.ContainsFunc(v.of.BlobHolders(group), func(node roster.NodeID) bool { return v.fills[node].Share >= copiesBelow })
}

// settle takes steps until a stripe has no strays.
func (k *Keeper) settle(ctx context.Context, group int, s catalog.Stripe) error {
	for v := k.look(); len(v.strays(&s)) > 0; v = k.look() {
		next, err := v.nextStep(group, &s)
		if err != nil {
			return err
		} else if next.to == 0 {
			return k.replicate(ctx, group, &s)
		}
		to, _ := v.of.ByID(next.to)
		if err := k.move(ctx, group, &s, next.shard, to); err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) replicate(ctx context.Context, group int, s *catalog.Stripe) error {
	if err := k.turns.take(ctx, k.margin(s), moved); err != nil {
		return err
	}
	defer k.turns.give(moved.turns)
	return k.Catalog.Replicate(ctx, group, s)
}

// move has a node rebuild a shard, and then records that in the group and in s. The earlier holder keeps its own until then.
func (k *Keeper) move(ctx context.Context, group int, s *catalog.Stripe, shard int, to roster.Member) (err error) {
	ctx, cancel := context.WithTimeout(ctx, planLife)
	defer cancel()
	made := catalog.Shard{Holder: to.Name, Blob: k.Catalog.Reserve(group, 1), Fold: s.Shards[shard].Fold}
	defer k.Catalog.Release(group, made.Blob)
	made.Sum, err = k.order(ctx, job{group, *s, shard, made.Blob, to.ID})
	if err == nil {
		err = k.Catalog.Commit(ctx, group, catalog.Command{Op: catalog.Move, Key: s.Key, Transfer: &catalog.Transfer{Stripe: s.ID, Moves: s.Moves, Shard: shard, To: made}})
	}
	if err == nil {
		s.Shards = slices.Clone(s.Shards) // Reads that lost their race may still look at them.
		s.Shards[shard], s.Moves = made, s.Moves+1
	}
	return err
}

// Holds reports whether any group may still count on a member for a shard.
func (k *Keeper) Holds(ctx context.Context, name string) bool {
	if !k.inUse() {
		return false
	}
	members := k.View.Roster()
	first, count := int(k.lastHolding.Load()), len(members.Placement)
	for i := range count {
		group := (first + i) % count
		if r, err := k.Catalog.Shards(ctx, group, catalog.ShardQuery{Holder: name, Limit: 1}); err != nil || len(r.Holdings) > 0 {
			k.lastHolding.Store(int64(group))
			return true
		}
	}
	return k.checkUnsplit(ctx, members) != nil
}
