package leader

import (
	"context"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// This file lets any one old node keep the way back open for all. The cluster's version waits for the store's nodes, and the store's for the cluster's.

// awaitStoreNodes keeps the lowest version among the store's nodes up to date, until the cluster's is this build's.
func (ms *Members) awaitStoreNodes() {
	for t := ms.t; t.config.LowestInStore != nil && t.clusterVersion() < version.Current; {
		if lowest, known := t.config.LowestInStore(t.ctx); known {
			t.look(func(time.Duration) { ms.lowestInStore = lowest })
		}
		if timers.Sleep(t.ctx, 500*time.Millisecond) != nil {
			return
		}
	}
}

// tellStoreVersion keeps the cluster's version in Stet's own store. It writes that again now and then, as a recovery may lose it.
func (t *Term) tellStoreVersion() {
	var told version.Version
	var at time.Time
	for timers.Sleep(t.ctx, time.Second) == nil {
		if v := t.clusterVersion(); t.config.Store.ID() != "" && (v > told || time.Since(at) > time.Minute) {
			ctx, cancel := context.WithTimeout(t.ctx, storeTimeout)
			if _, err := t.config.Store.Put(ctx, version.Key, fmt.Append(nil, v), blob.Condition{}); err == nil {
				told, at = v, time.Now()
			}
			cancel()
		}
	}
}

func (t *Term) clusterVersion() (v version.Version) {
	t.look(func(time.Duration) { v = t.sched.Version() })
	return v
}
