package actor

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/host/cgroup"
)

// reclaimed is an instance as a [reclaim.Member].
type reclaimed struct {
	*cgroup.Group
	in *parts
	// events limits those about its brake.
	events *rate.Limiter
}

func (in *parts) asReclaimed() reclaimed {
	return reclaimed{in.sandbox.Cgroup(), in, rate.NewLimiter(rate.Every(time.Minute), 1)}
}

func (r reclaimed) Spare(on bool) { r.in.tree.Spare(on) }

func (r reclaimed) CutAt() time.Time { return r.in.tree.CutAt() }

func (r reclaimed) Brake(on bool) {
	if r.Group.Brake(on); on && r.in.wasHeard() && r.events.Allow() {
		go r.in.event("memory", "it is slowed, because it grows on a host that is short of memory") // The disk may be slow just now.
	}
}
