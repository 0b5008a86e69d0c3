package wallclock

import (
	"context"
	"time"

	"github.com/stet-run/stet/internal/base/bootclock"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
)

// A note has the present at one instant of this boot.
type note struct {
	At      bootclock.Stamp `json:"at"`
	Present time.Time       `json:"present"`
}

func (n note) now() (_ time.Time, known bool) {
	age, exact := n.At.Age()
	return n.Present.Add(age), exact
}

// Recall takes the time from what an earlier process of this boot has left at path with [Keep], if any.
func Recall(path string) {
	left, _ := statefile.Load[note](path) // Without it, a leader tells.
	if now, known := left.now(); known {
		Agree(now.UnixMilli(), time.Now())
	}
}

// Keep has the file at path tell the time that this process has been told, until ctx ends.
func Keep(ctx context.Context, path string) {
	for left := (note{}); timers.Sleep(ctx, Tolerance/4) == nil; {
		next := note{bootclock.Now(), Now()}
		now, known := left.now()
		if stale := !known || now.Sub(next.Present).Abs() > Tolerance/4; stale && Agreed() && statefile.Save(path, next) == nil {
			left = next
		}
	}
}
