package actor

import "time"

// A cadence says when an actor's next routine checkpoint is due. It does no I/O.
type cadence struct {
	interval time.Duration
	next     time.Time
	// size is what the last checkpoint uploaded, and the guess for the next.
	size    uint64
	backoff time.Duration
}

// newCadence spreads the first checkpoints of actors that start together, by a jitter in [0, 1).
func newCadence(interval time.Duration, now time.Time, jitter float64) cadence {
	return cadence{interval: interval, next: now.Add(time.Duration(float64(interval) * (1 - 0.8*jitter)))}
}

// observe plans the next checkpoint after one that ran from began to now.
func (c *cadence) observe(began, now time.Time, size uint64, err error) {
	if err != nil {
		c.backoff = min(max(2*c.backoff, retryAfter), c.interval)
		c.next = now.Add(c.backoff)
		return
	}
	c.size, c.backoff, c.next = size, 0, began.Add(c.interval)
}
