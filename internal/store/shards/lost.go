package shards

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
)

// This file finds, for a recovery, the stripes that can never be read again.

// InventoryPath is where a node serves [Keeper.ServeInventory]. It is called by address, as its disk need not have been admitted.
const InventoryPath = "/recover/shards"

// An Inventory has some shards that are on a node, and whether each is good.
type Inventory map[catalog.Ticket]bool

// ServeInventory returns those of some shards that are here.
func (k *Keeper) ServeInventory(_ context.Context, shards []filed) (Inventory, error) {
	here := Inventory{}
	for _, f := range shards {
		if k.disk.Has(f.Bin, f.Blob) {
			here[f.Blob] = k.good(f.Bin, f.Blob)
		}
	}
	return here, nil
}

// ServeLost returns the keys of the objects in a local group that have too few shards left. It fails unless every holder that is a member answers.
func (k *Keeper) ServeLost(ctx context.Context, group int) (keys []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	// A shard may be rebuilt or moved while the nodes are asked. That cannot hide it from both looks if its stripe is the same in them.
	first, err := k.unreadable(ctx, group)
	if err != nil || len(first) == 0 {
		return nil, err
	}
	second, err := k.unreadable(ctx, group)
	for id, s := range second {
		if earlier, both := first[id]; both && earlier.Moves == s.Moves {
			keys = append(keys, s.Key)
		}
	}
	return keys, err
}

func (k *Keeper) unreadable(ctx context.Context, group int) (map[catalog.Ticket]catalog.Stripe, error) {
	stripes, held, err := k.takeStock(ctx, group)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(stripes, func(_ catalog.Ticket, s catalog.Stripe) bool { return !k.lost(ctx, &s, held) })
	return stripes, ctx.Err()
}

// A stock has the inventory of each holder, by its name.
type stock map[string]Inventory

func (held stock) lacks(shard catalog.Shard) bool {
	_, there := held[shard.Holder][shard.Blob]
	return !there
}

// takeStock returns the stripes of a local group, and which of their shards are where it has them.
func (k *Keeper) takeStock(ctx context.Context, group int) (map[catalog.Ticket]catalog.Stripe, stock, error) {
	stripes := map[catalog.Ticket]catalog.Stripe{}
	err := k.Local.Host.Read(ctx, group, func(v catalog.View) error { return v.Stripes(func(s catalog.Stripe) { stripes[s.ID] = s }) })
	if err != nil {
		return nil, nil, err
	}
	held, err := k.askHolders(ctx, slices.Collect(maps.Values(stripes))...)
	return stripes, held, err
}

// reportIfLost reports a stripe that its holders cannot supply. Whatever fails here is tried again with the stripe's repair.
func (k *Keeper) reportIfLost(ctx context.Context, group int, s catalog.Stripe) {
	members := k.look().byName
	if slices.ContainsFunc(s.Shards, func(shard catalog.Shard) bool {
		m, member := members[shard.Holder]
		return member && !k.well(m.ID)
	}) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	if held, err := k.askHolders(ctx, s); err != nil || !k.lost(ctx, &s, held) {
		return
	}
	// The stripe may have been deleted meanwhile, or its shards moved.
	now, err := k.Catalog.Shards(ctx, group, catalog.ShardQuery{Stripes: []catalog.Ticket{s.ID}})
	if err == nil && len(now.Stripes) == 1 && now.Stripes[0].Moves == s.Moves {
		_ = k.Catalog.ReportLost(ctx, s.Key, s.ID)
	}
}

// askHolders returns which shards of some stripes are where those have them.
func (k *Keeper) askHolders(ctx context.Context, stripes ...catalog.Stripe) (stock, error) {
	holdings := map[string][]filed{}
	for _, s := range stripes {
		for _, shard := range s.Shards {
			holdings[shard.Holder] = append(holdings[shard.Holder], filed{Bin: k.Bin(s.Key), Blob: shard.Blob})
		}
	}
	var mu sync.Mutex
	held := stock{}
	err := each(ctx, slices.Collect(maps.Keys(holdings)), auditsAtOnce, func(name string) (err error) {
		var there Inventory
		if m, member := k.look().byName[name]; member {
			err = k.Local.Client.Call(ctx, m.Addr, InventoryPath, holdings[name], &there)
		}
		mu.Lock()
		defer mu.Unlock()
		held[name] = there
		return err
	})
	return held, err
}

// lost reports whether a stripe cannot be read from what its holders have. Damaged shards suffice unless too many fail in the same block.
func (k *Keeper) lost(ctx context.Context, s *catalog.Stripe, held stock) bool {
	present, good, reached := 0, 0, true
	for _, shard := range s.Shards {
		whole, there := held[shard.Holder][shard.Blob]
		if there {
			present, reached = present+1, reached && k.well(k.look().byName[shard.Holder].ID)
		}
		if whole {
			good++
		}
	}
	return present < s.Code.Data ||
		good < s.Code.Data && reached && errors.Is(k.reader(s, rebuildHedge).ReadAt(ctx, make([]byte, s.Size), 0), erasure.ErrDamaged)
}
