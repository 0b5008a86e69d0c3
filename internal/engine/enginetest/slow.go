package enginetest

import (
	"context"
	"errors"
	"flag"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
)

var onDemand = flag.Duration("on-demand", 0, "load every restore's memory on demand, and hold back the rest of it for this long")

// The errors of a [Slow] that is down or damaged. A restore waits out only the first.
var (
	ErrOutage  = errors.New("the store is down")
	ErrDamaged = errors.New("the store is damaged")
)

// A Slow is a store from which the pages that nothing has asked for come late.
type Slow struct {
	*Store
	// Delay holds back the load in the background, unless that is hurried. Each holds back every load.
	Delay, Each time.Duration
	// Stuck holds back even a hurried one. While Down or Damaged is set, every load fails.
	Stuck, Down, Damaged atomic.Bool
	// While Bundled is set, pages lie in bundles of bundleSize. Bundles counts the loads of exactly one.
	Bundled atomic.Bool
	Bundles atomic.Int64
}

// Space implements [page.Source].
func (s *Slow) Space(name string) page.Space { return &slowSpace{Space: s.Store.Space(name), store: s} }

type slowSpace struct {
	page.Space
	store *Slow
}

const bundleSize = 16 * page.Size

func (s *slowSpace) Together(want page.Ranges) page.Ranges {
	if !s.store.Bundled.Load() {
		return want
	}
	var all []page.Range
	for _, r := range want {
		all = append(all, page.Range{Start: r.Start / bundleSize * bundleSize, End: (r.End + bundleSize - 1) / bundleSize * bundleSize})
	}
	return page.Normalize(all)
}

func (s *slowSpace) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	const all, large = 1 << 30, 8 << 20
	if s.store.Bundled.Load() && want.Len() == bundleSize {
		s.store.Bundles.Add(1)
	}
	if page.Width(ctx, all) < all {
		_ = timers.Sleep(ctx, s.store.Delay)
	}
	time.Sleep(s.store.Each)
	for s.store.Stuck.Load() && want.Len() > large && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if s.store.Down.Load() {
		return ErrOutage
	}
	if s.store.Damaged.Load() {
		return ErrDamaged
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.Space.Load(ctx, want, put)
}
