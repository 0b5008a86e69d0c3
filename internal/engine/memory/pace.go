package memory

import (
	"time"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

// What holding a cut adds to its pause. See journal/holding-a-cut.md.
const (
	copyPerGiB = 900 * time.Millisecond // for one goroutine
	coldPerGiB = 2 * time.Second        // more, into fresh memory or onto the disk
	forkPerGiB = 35 * time.Millisecond
	forkFixed  = 6 * time.Millisecond
)

const (
	// slight is the most that is not worth a round, and the stop that it takes.
	slight = 8 << 20
	// A copy of over shortPause is worth slowing the actor. One of over longPause is given up.
	shortPause, longPause = 25 * time.Millisecond, 50 * time.Millisecond
)

// A Level says what it takes for copying to catch up with the actor.
type Level int

// The levels.
const (
	Free Level = iota
	// Slowed lets the actor run for a quarter of the time.
	Slowed
	// Crawling lets it run for a moment between stops. Writing and copying both go by
	// processors, and copying then gets most of their time.
	Crawling
)

// A Throttle holds back the running actor. Goroutines may share it.
type Throttle interface {
	// Set slows the actor, if the level calls for that, until Ahead has returned.
	Set(Level)
	// AwaitTurn returns when copying will delay neither a pause nor a crawling actor's next stop.
	AwaitTurn() (done func())
	// Settle returns once each thread has left the system call that it was in, or fails.
	Settle() error
	// Still runs f while the actor is stopped, and returns its error. It must be brief.
	Still(f func() error) error
}

// A backlog is what is left to copy before a round.
type backlog struct {
	bytes uint64
	// A pause could copy a slight one unnoticed, and could not hold a long one. A cheap one is small, and needs no disk.
	slight, long, cheap bool
}

// A pacer decides how many rounds there are, and at which level. It does no I/O.
// At one level each round must leave a quarter less than the last, so the rounds are few.
type pacer struct {
	level, highest Level
	last           uint64 // what the last round began with
	excused        bool
	// refuted says that a pause has been given up for a backlog that no round has staged since, whatever that seems to weigh.
	refuted bool
}

func (p *pacer) stalled(b backlog) bool { return p.last > 0 && b.bytes > p.last-p.last/4 }

// next reports whether there should be another round.
func (p *pacer) next(b backlog) bool {
	stalled := p.stalled(b)
	p.last, b.long, p.refuted = b.bytes, b.long || p.refuted, false
	switch {
	case b.slight, !b.long && (stalled || p.level > Free):
		return false
	case !stalled:
	case b.cheap && !p.excused: // It may be a burst that passes.
		p.excused = true
	case p.level == p.highest:
		return false
	default:
		p.level++
	}
	return true
}

// Level returns the level at which the last Ahead before a pause begins, given how
// many pauses have been given up since the last cut.
func (t *Tracker) Level() Level {
	if t.Method != Auto {
		return Free
	}
	return min(Level(t.givenUp), Crawling)
}

// copyTime estimates how long a pause would take to copy so many bytes, with memory ready for some.
func copyTime(bytes uint64, ready int64) time.Duration {
	return perGiB(copyPerGiB, int64(bytes))/time.Duration(copiers()) + perGiB(coldPerGiB, int64(bytes)-ready)
}

func forkTime(size uint64) time.Duration { return forkFixed + perGiB(forkPerGiB, int64(size)) }

func perGiB(cost time.Duration, n int64) time.Duration {
	return cost * time.Duration(max(n, 0)>>20) >> 10
}

// isLong reports whether a pause that works for so long is one to give up.
func (t *Tracker) isLong(work time.Duration) bool {
	return t.Method == Auto && work > longPause+shortPause*time.Duration(min(t.givenUp, 1))
}

// checkPause gives up a pause that would work for too long. Ahead then tries harder.
func (t *Tracker) checkPause(work time.Duration) error {
	switch {
	case !t.isLong(work):
		return nil
	case !t.Leaving && !t.Insistent:
		return obstacle.LongPause
	case work > longPause<<min(max(t.givenUp-int(Crawling)-1, 0), 20): // The strongest throttle must have failed twice.
		return obstacle.GrowingPause
	}
	return nil
}
