package policy

import "time"

const (
	// A pause is given up when its flush takes longer than usualFlush. On a node where that keeps happening the
	// limit grows towards LongFlush, so that actors are still saved. A cut that may be long lets it grow to lastFlush.
	usualFlush, lastFlush = 80 * time.Millisecond, 10 * time.Second
	// LongFlush is the most that a flush takes in a pause that may not be long.
	LongFlush = 2 * time.Second
)

// A Flush is how the flush in an attempt's pause has ended.
type Flush struct {
	Took time.Duration
	// Late says that it was given up at its limit.
	Late bool
}

// A flushLimit bounds the flush in a pause. The zero value is usualFlush.
type flushLimit struct{ limit time.Duration }

func (l *flushLimit) get() time.Duration { return max(l.limit, usualFlush) }

func (l *flushLimit) raiseTo(least time.Duration) { l.limit = max(l.limit, least) }

func (l *flushLimit) note(f Flush, mayBeLong bool) {
	switch {
	case !f.Late:
		l.limit = min(2*f.Took, l.get())
	case mayBeLong:
		l.limit = min(l.get()*3/2, lastFlush)
	default:
		l.limit = min(l.get()*3/2, LongFlush)
	}
}
