package shards

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file finds, for a recovery, the shards whose moves a group has forgotten. Those have tickets that it never heard of, so they are told by their bytes.

// A node serves [Keeper.ServeRelocate] at RelocatePath, and [Keeper.ServeSearch] at SearchPath.
const RelocatePath, SearchPath = "/recover/relocate", "/recover/search"

// A search asks a node for its shards of certain sizes, by bin, but for those that their group lists.
type search struct {
	Sizes  map[int][]int64
	Listed Inventory
}

// A find is what such a shard is looked up by.
type find struct {
	_    struct{} `cbor:",toarray"`
	Bin  int
	Size int64
	Fold uint64
}

// ServeSearch reads the shards that a search asks for, and returns the good ones.
func (k *Keeper) ServeSearch(ctx context.Context, q search) (map[find][]catalog.Shard, error) {
	found := map[find][]catalog.Shard{}
	var whole bytes.Buffer
	for bin, sizes := range q.Sizes {
		for _, e := range k.disk.List(bin) {
			if _, listed := q.Listed[e.Blob]; listed || !slices.Contains(sizes, e.Size) || ctx.Err() != nil {
				continue
			}
			whole.Reset()
			if err := k.ReadShard(bin, e, 0, e.Size, &whole); replicator.Exhausted(err) {
				return nil, err
			} else if err == nil {
				f := find{Bin: bin, Size: e.Size, Fold: erasure.FoldOf(whole.Bytes())}
				found[f] = append(found[f], catalog.Shard{Holder: k.Local.Self.Name, Blob: e.Blob, Sum: erasure.Sum(whole.Bytes()), Fold: f.Fold})
			}
		}
	}
	return found, ctx.Err()
}

// ServeRelocate has a local group record where those of its shards are that their holders lack. It fails unless every member answers.
func (k *Keeper) ServeRelocate(ctx context.Context, group int) (none struct{}, _ error) {
	stripes, held, err := k.takeStock(ctx, group)
	sizes := map[int][]int64{}
	for id, s := range stripes {
		if slices.ContainsFunc(s.Shards, held.lacks) {
			sizes[k.Bin(s.Key)] = append(sizes[k.Bin(s.Key)], s.Extent(0).Size)
		} else {
			delete(stripes, id)
		}
	}
	if err != nil || len(stripes) == 0 {
		return none, err
	}
	var mu sync.Mutex
	found := map[find][]catalog.Shard{}
	err = each(ctx, k.View.Roster().Members, auditsAtOnce, func(m roster.Member) error {
		var there map[find][]catalog.Shard
		err := k.Local.Client.Call(ctx, m.Addr, SearchPath, search{sizes, held[m.Name]}, &there)
		mu.Lock()
		defer mu.Unlock()
		for f, shards := range there {
			found[f] = append(found[f], shards...)
		}
		return err
	})
	if err != nil {
		return none, err
	}
	var relocated []catalog.Stripe
	for _, s := range stripes {
		if relocate(&s, k.Bin(s.Key), held, found) {
			relocated = append(relocated, s)
		}
	}
	return none, each(ctx, relocated, movesAtOnce, func(s catalog.Stripe) error {
		return k.Catalog.Commit(ctx, group, catalog.Command{Op: catalog.Relocate, Key: s.Key, Stripe: &s})
	})
}

// relocate gives as many of a stripe's shards as it can a holder of their own that has them, and reports whether that is more than before.
// It takes those that it uses out of found.
func relocate(s *catalog.Stripe, bin int, held stock, found map[find][]catalog.Shard) bool {
	choices, present := make([][]catalog.Shard, len(s.Shards)), 0
	for i, shard := range s.Shards {
		if !held.lacks(shard) {
			choices[i], present = append(choices[i], shard), present+1
		}
		for _, other := range found[find{Bin: bin, Size: s.Extent(i).Size, Fold: shard.Fold}] {
			if shard.Matches(other.Sum, other.Fold) {
				choices[i] = append(choices[i], other)
			}
		}
	}
	shards := slices.Clone(s.Shards)
	taken := match(choices, shards)
	if len(taken) <= present {
		return false
	}
	idle := slices.DeleteFunc(slices.Clone(s.Shards), func(shard catalog.Shard) bool { _, busy := taken[shard.Holder]; return busy })
	for i, shard := range shards {
		if by, ok := taken[shard.Holder]; ok && by == i {
			f := find{Bin: bin, Size: s.Extent(i).Size, Fold: shard.Fold}
			found[f] = slices.DeleteFunc(found[f], func(other catalog.Shard) bool { return other == shard })
		} else {
			shards[i].Holder, idle = idle[0].Holder, idle[1:]
		}
	}
	s.Shards = shards
	return true
}

// match sets as many shards as it can to one of their choices, no two with the same holder, by augmenting paths. It returns each holder's index.
func match(choices [][]catalog.Shard, shards []catalog.Shard) (taken map[string]int) {
	taken = map[string]int{}
	var place func(i int, tried map[string]bool) bool
	place = func(i int, tried map[string]bool) bool {
		for _, choice := range choices[i] {
			if tried[choice.Holder] {
				continue
			}
			tried[choice.Holder] = true
			if other, busy := taken[choice.Holder]; !busy || place(other, tried) {
				taken[choice.Holder], shards[i] = i, choice
				return true
			}
		}
		return false
	}
	for i := range shards {
		place(i, map[string]bool{})
	}
	return taken
}
