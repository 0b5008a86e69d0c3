package shards

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
)

// This file finds, for a recovery, the stripes that can never be read again.

// InventoryPath is where a node serves [Keeper.ServeInventory]. It is called by address, as its disk need not have been admitted.
const InventoryPath = "/recover/shards"

// ServeInventory returns those of some shards that are here, and good.
func (k *Keeper) ServeInventory(_ context.Context, shards []filed) ([]filed, error) {
	return slices.DeleteFunc(shards, func(f filed) bool { return !k.good(f.Bin, f.Blob) }), nil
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
	stripes := map[catalog.Ticket]catalog.Stripe{}
	holdings := map[string][]filed{}
	err := k.Local.Host.Read(ctx, group, func(v catalog.View) error {
		return v.Stripes(func(s catalog.Stripe) {
			stripes[s.ID] = s
			for _, shard := range s.Shards {
				holdings[shard.Holder] = append(holdings[shard.Holder], filed{Bin: k.Bin(s.Key), Blob: shard.Blob})
			}
		})
	})
	if err != nil {
		return nil, err
	}
	var held sync.Map
	err = each(ctx, slices.Collect(maps.Keys(holdings)), auditsAtOnce, func(name string) (err error) {
		var good []filed
		if m, member := k.look().byName[name]; member {
			err = k.Local.Client.Call(ctx, m.Addr, InventoryPath, holdings[name], &good)
		}
		for _, f := range good {
			held.Store(catalog.Shard{Holder: name, Blob: f.Blob}, true)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(stripes, func(_ catalog.Ticket, s catalog.Stripe) bool {
		left := 0
		for _, shard := range s.Shards {
			if _, ok := held.Load(catalog.Shard{Holder: shard.Holder, Blob: shard.Blob}); ok {
				left++
			}
		}
		return left >= s.Code.Data
	})
	return stripes, nil
}
