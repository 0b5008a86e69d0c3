package lease

import "time"

// Once an actor's owner is silent, the cut that its follower has is the actor's state. A sound one is given up only so that
// the last generation can run within a minute of the death. See journal/one-clock-for-a-cut.md.
const (
	// CutTime is for how long after the death the store may still take that cut.
	CutTime = 45 * time.Second
	// LeastCutTime is what a takeover has if it could not begin until most of CutTime had passed.
	LeastCutTime = 10 * time.Second
)

// A CutClock counts a cut's time down. It stops while the store is down, since nothing could run in the cut's place then.
// It runs while the store is only slow. Its holder reads the actor's head now and then to tell the two apart.
type CutClock struct {
	left, readAt time.Duration
	// down says that the read which ended at readAt went unanswered.
	down bool
}

// NewCutClock returns a clock that has the given time left at now, or else LeastCutTime.
func NewCutClock(now, left time.Duration) *CutClock {
	return &CutClock{left: max(left, LeastCutTime), readAt: now}
}

// Read takes the outcome of a read that has just ended. The time since the read before counts only if the store has answered both.
func (c *CutClock) Read(now time.Duration, answered bool) {
	if answered && !c.down {
		c.left -= now - c.readAt
	}
	c.readAt, c.down = now, !answered
}

// Left returns the time that was left at the last read.
func (c *CutClock) Left() time.Duration { return c.left }

// ReadAt returns when the last read ended.
func (c *CutClock) ReadAt() time.Duration { return c.readAt }
