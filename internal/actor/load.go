package actor

import (
	"time"

	"github.com/stet-run/stet/internal/timers"
)

const (
	// A restored actor's files are fetched unasked only after it has run for settleTime, and
	// after the node's other starts, for which it waits up to longestYield.
	settleTime, longestYield = 2 * time.Second, 15 * time.Second
	// Volumes load one at a time. To leave the processors and the disk to running
	// actors, the node then rests for restFactor times as long, up to longestRest.
	restFactor, longestRest = 3, 2 * time.Second
	// An actor that waits for needyReads reads in a watchPeriod needs no turn.
	needyReads, watchPeriod = 32, 500 * time.Millisecond
	// latestLoad is when a volume loads itself, if its turn has not come.
	latestLoad = 10 * time.Minute
)

// loadFiles fetches the blocks that the actor has not asked for, and then removes its warm copy.
func (in *Instance) loadFiles() {
	if in.volume.Fetching() {
		_ = timers.Sleep(in.ctx, settleTime)
		turn, began := in.awaitLoading(), time.Now()
		err := in.volume.Load(in.ctx)
		if turn {
			time.AfterFunc(min(restFactor*time.Since(began), longestRest), func() { <-in.host.loading })
		}
		if err != nil {
			return // The instance is ending.
		}
	}
	removeShelf(in.path(shelfDir))
}

// awaitLoading returns when the volume should be loaded, and reports whether it has taken the node's turn.
func (in *Instance) awaitLoading() bool {
	for began := time.Now(); in.ctx.Err() == nil; {
		turn, reads := in.host.loading, in.volume.Reads()
		if in.host.starting.Load() > 0 && time.Since(began) < longestYield {
			turn = nil
		}
		select {
		case turn <- struct{}{}:
			return true
		case <-time.After(watchPeriod):
		}
		if in.volume.Reads()-reads >= needyReads {
			break
		}
	}
	return false
}
