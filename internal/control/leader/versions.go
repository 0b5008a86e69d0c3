package leader

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/index"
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

// indexVersionLocked puts a rise of the cluster's version in the next batch.
func (t *Term) indexVersionLocked() {
	if v := t.sched.Version(); v > t.indexVersion && v <= version.Current {
		t.indexVersion = v
		t.queueLocked(index.PutVersion(v))
	}
}

// admit refuses a node that is older than this build runs beside, and logs that once for each.
func (t *Term) admit(name string, reported uint32) error {
	err := version.Admit("node "+name, reported)
	if err == nil {
		return nil
	}
	if _, logged := t.refused.LoadOrStore(name, true); !logged {
		slog.Error("refusing a node", "error", err)
	}
	return connect.NewError(connect.CodeFailedPrecondition, err)
}
