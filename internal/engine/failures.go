package engine

import (
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// failures counts the stops that were given up since the last one that was logged.
type failures struct {
	count  int
	logged time.Time
}

// noteStop logs a stop that was given up with err, but no more than one a second. It returns err.
// Precondition: the caller has the token.
func (t *Tree) noteStop(err error) error {
	if err == nil || errors.Is(err, tracee.ErrDebugged) { // That one has interrupted nothing.
		return err
	}
	if t.failures.count++; time.Since(t.failures.logged) >= time.Second {
		slog.Info("stop given up", "actor", filepath.Base(t.config.Sandbox.Cgroup().UnifiedPath()), "stops", t.failures.count, "error", err)
		t.failures = failures{logged: time.Now()}
	}
	return err
}
