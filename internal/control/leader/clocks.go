package leader

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
)

const (
	// clocksAgree is the difference up to which a node's clock counts as the leader's. A reading takes time to arrive.
	clocksAgree = wallclock.Tolerance
	// clockKept is by how much a node's last reading may be older than the newest of any.
	clockKept = time.Minute
)

// Clocks tells the time by the wall clocks of the other nodes, so that no actor's life rests on that of one machine.
// The zero value has heard none. Goroutines may share it.
type Clocks struct {
	mu       sync.Mutex
	readings map[string]clockReading
	newest   time.Time
	// agreed is how far ahead of the leader's clock the present was when that was last worked out.
	agreed   time.Duration
	agreedAt time.Time
	disputed bool
}

// A clockReading is what a node's clock showed, and when that was heard by the leader's monotonic clock.
type clockReading struct {
	showed, heard time.Time
	// behind, if set, is the first of the node's latest readings, which agree with each other and are far behind this one.
	behind *clockReading
}

// lag returns how far a later reading is behind this one's clock.
func (r clockReading) lag(later clockReading) time.Duration {
	return later.heard.Sub(r.heard) - later.showed.Sub(r.showed)
}

func (r clockReading) skew() time.Duration { return time.Until(r.showed) + time.Since(r.heard) }

// Hear takes a node's clock in milliseconds since 1970, or 0 if it has not told.
func (c *Clocks) Hear(node string, ms int64) {
	if ms != 0 {
		c.hear(node, clockReading{showed: time.UnixMilli(ms), heard: time.Now()})
	}
}

// hear believes that a clock has gone back only once it has been seen to run from there. A request that TCP delivers
// after a partition looks the same, but those of a node arrive all at once.
func (c *Clocks) hear(node string, r clockReading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readings == nil {
		c.readings = map[string]clockReading{}
	}
	last, known := c.readings[node]
	switch {
	case !known || last.lag(r) <= clocksAgree:
		last = r
	case last.behind == nil || last.behind.lag(r).Abs() > clocksAgree/2:
		last.behind = new(r)
	case r.heard.Sub(last.behind.heard) > clocksAgree:
		last = r
	}
	c.readings[node], c.newest = last, r.heard
}

// Ahead returns how far a node's clock is ahead of the leader's, at least, if it has been heard.
func (c *Clocks) Ahead(node string) (_ time.Duration, heard bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, heard := c.readings[node]
	if !heard {
		return 0, false
	}
	return r.skew(), true
}

// skews returns how far ahead of the leader's clock the present is, at least and at most. Most of the other nodes, and
// two at least, have reached the first; most have not passed the second. It is not known until another node has been heard.
func (c *Clocks) skews() (least, most time.Duration, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.readings, func(_ string, r clockReading) bool { return c.newest.Sub(r.heard) > clockKept })
	var all []time.Duration
	for _, r := range c.readings {
		skew := r.skew()
		if skew.Abs() <= clocksAgree {
			skew = 0
		}
		all = append(all, skew)
	}
	if len(all) < 2 {
		all = append(all, 0)
	}
	slices.Sort(all)
	return all[(len(all)-1)/2], all[len(all)/2], len(c.readings) > 0
}

// present returns the time by most clocks. The leader's own decides between two halves, but is not sure against
// a single other. It is cheap enough for each renewal.
func (c *Clocks) present() (_ time.Time, sure bool) {
	c.mu.Lock()
	agreed, at, disputed := c.agreed, c.agreedAt, c.disputed
	c.mu.Unlock()
	if time.Since(at) > time.Second {
		least, most, _ := c.skews()
		agreed, at = min(max(least, 0), most), time.Now()
		c.mu.Lock()
		disputed = least != most && len(c.readings) < 2
		c.agreed, c.agreedAt, c.disputed = agreed, at, disputed
		c.mu.Unlock()
	}
	return at.Round(0).Add(agreed + time.Since(at)), !disputed // A step of the leader's clock since then does not show.
}
