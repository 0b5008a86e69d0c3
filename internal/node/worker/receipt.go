package worker

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
)

// A receipt is the leader's last note of how far the store has got. It shows up snapshots of the store also if the controllers have forgotten.
// Goroutines may share it.
type receipt struct{ text atomic.Value }

func (r *receipt) last() string {
	text, _ := r.text.Load().(string)
	return text
}

func (r *receipt) take(text string) {
	if text != "" {
		r.text.Store(text)
	}
}

// keepIn takes up the one in a file, and keeps that up to date until ctx ends. No renewal waits for the disk.
func (r *receipt) keepIn(ctx context.Context, file string) {
	if file == "" {
		return
	}
	saved, _ := statefile.Load[string](file) // Without it this worker is no witness.
	r.take(saved)
	go func() {
		for timers.Sleep(ctx, timers.UntilBeat(2*time.Second)) == nil {
			if text := r.last(); text != saved && statefile.Save(file, text) == nil {
				saved = text
			}
		}
	}()
}
