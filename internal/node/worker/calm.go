package worker

import (
	"time"

	"github.com/stet-run/stet/internal/node/life"
)

// A calm follows a worker's reports, to tell a new leader for how long no instance can have been lost there.
type calm struct {
	since   time.Time
	lease   string
	running map[life.Epoch]bool
}

func (c *calm) note(r life.Report) {
	running, stayed := make(map[life.Epoch]bool, len(r.Running)), 0
	for _, e := range r.Running {
		if running[e] = true; c.running[e] {
			stayed++
		}
	}
	if c.since.IsZero() || r.Lease != c.lease || stayed < len(c.running) || len(r.Spent) > 0 {
		c.since = time.Now()
	}
	c.lease, c.running = r.Lease, running
}
