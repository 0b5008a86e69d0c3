package actor

import "time"

const (
	// A restored actor's files are fetched unasked only after it has run for settleTime, and
	// after the node's other starts, for which it waits up to longestYield.
	settleTime, longestYield = 2 * time.Second, 15 * time.Second
	// Volumes load one at a time. To leave the processors and the disk to running
	// actors, the node then rests for restFactor times as long, up to longestRest.
	restFactor, longestRest = 3, 2 * time.Second
	// latestLoad is when a volume loads itself, if its turn has not come.
	latestLoad = 10 * time.Minute
)

// loadFiles fetches the blocks that the actor has not asked for, and then removes its warm copy.
func (in *Instance) loadFiles() {
	h := in.host
	if in.volume.Fetching() {
		sleep(in.ctx, settleTime)
		for began := time.Now(); h.starting.Load() > 0 && in.ctx.Err() == nil && time.Since(began) < longestYield; {
			sleep(in.ctx, settleTime/2)
		}
		select {
		case h.loading <- struct{}{}:
		case <-in.ctx.Done():
			return
		}
		began := time.Now()
		err := in.volume.Load(in.ctx)
		time.AfterFunc(min(restFactor*time.Since(began), longestRest), func() { <-h.loading })
		if err != nil {
			return // The instance is ending.
		}
	}
	removeShelf(in.path(shelfDir))
}
