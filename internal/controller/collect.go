package controller

import (
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/timers"
)

// collect frees shared storage for as long as the term lasts.
func (t *term) collect() {
	for timers.Sleep(t.ctx, 20*time.Second) == nil {
		if err := t.repo.Collect(t.ctx); err != nil && t.ctx.Err() == nil {
			slog.Warn("cannot collect bundles", "error", err)
		}
	}
}
