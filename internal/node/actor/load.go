package actor

import (
	"log/slog"
	"time"
)

const (
	// A volume loads after the node's other starts, for which it looks each yieldPeriod and waits up to longestYield.
	yieldPeriod, longestYield = 100 * time.Millisecond, 15 * time.Second
	// latestLoad is when a volume loads itself, if its turn has not come.
	latestLoad = 10 * time.Minute
)

// loadFiles fetches the blocks that the actor has not asked for, removes its warm copy,
// and then helps it over its cold page cache. Any earlier, that would compete with the load.
func (in *Instance) loadFiles() {
	if in.loading.Wait(); in.awaitLoading() {
		_ = in.volume.Load(in.ctx) // It fails only as the instance ends.
		<-in.host.loading
	}
	if in.ctx.Err() != nil || in.volume.Fetching() {
		return
	}
	in.dropWarm(true)
	if in.record.RestoredFrom == 0 {
		return
	}
	if err := in.volume.Rewarm(in.ctx, 2*in.record.Spec.Memory); err != nil && in.ctx.Err() == nil {
		slog.Warn("the page cache stays cold", "actor", in.record.Spec.Name, "error", err)
	}
}

// awaitLoading takes the node's turn to load a volume, unless this one stops needing it.
func (in *Instance) awaitLoading() bool {
	for began := time.Now(); in.ctx.Err() == nil && in.volume.Fetching(); {
		turn := in.host.loading
		if in.host.starting.Load() > 0 && time.Since(began) < longestYield {
			turn = nil
		}
		select {
		case turn <- struct{}{}:
			return true
		case <-time.After(yieldPeriod):
		}
	}
	return false
}
