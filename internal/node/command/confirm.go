package command

import (
	"context"
	"time"
)

// confirmPatience is how long a reader that is displaced has to confirm what it was sent.
const confirmPatience = time.Second

// Confirming returns the cursor of a reader that tells [Command.Confirm] what has arrived.
func (c Cursor) Confirming() Cursor {
	c.confirming = true
	return c
}

// Confirm records that the output up to a cursor has arrived.
func (c *Command) Confirm(had Cursor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.now.Confirmed == nil || !c.now.Sent.covers(had.at) { // A failover may have undone some of it.
		return
	}
	if c.now.Confirmed, c.unnoted = &had.at, true; had.at == c.now.Sent {
		c.now.Confirmed = nil
		c.wakeLocked()
	}
}

// AwaitConfirmed returns once all that was sent has arrived, or after a short time.
func (c *Command) AwaitConfirmed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	if c.await(ctx, func() bool { return c.now.Confirmed == nil }) == nil {
		c.mu.Unlock()
	}
}

// sendingLocked is called before r takes Sent further.
func (c *Command) sendingLocked(r *reader) {
	switch {
	case r.at == c.now.Sent:
	case !r.cursor.confirming:
		c.now.Confirmed = nil
	case c.now.Confirmed == nil:
		c.now.Confirmed = new(c.now.Sent)
	}
}

// hadLocked returns the place up to which the output has arrived, as far as is known.
func (c *Command) hadLocked() position {
	if c.now.Confirmed != nil {
		return *c.now.Confirmed
	}
	return c.now.Sent
}
