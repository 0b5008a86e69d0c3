package worker

import (
	"log/slog"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/version"
)

// A new leader learns the cluster's version from its workers, or else must hear every one of them. So they keep it
// on disk: after a restart of all nodes, one that stays down would otherwise hold up each actor that has a sandbox.

func recallVersion(path string) *version.Cluster {
	var cluster version.Cluster
	heard, _ := statefile.Load[version.Version](path) // Without it, a leader tells.
	cluster.Raise(heard)
	return &cluster
}

// hearVersion takes the cluster's version from a message.
func (w *worker) hearVersion(told uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if told <= w.cluster.Heard() {
		return
	}
	w.cluster.Raise(version.Version(told))
	if w.versionFile == "" {
		return
	}
	go func() { // No renewal may wait for the disk.
		if err := statefile.Keep(w.versionFile, w.cluster.Heard()); err != nil {
			slog.Warn("cannot note the cluster's version", "error", err)
		}
	}()
}
