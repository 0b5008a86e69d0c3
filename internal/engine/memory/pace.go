package memory

import (
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Where no twin can hold a cut, the pause must copy whatever is left. These rules keep that short.
const (
	// shortCopy is how long a copy Ahead aims to leave for the pause, and shortFork how long a fork.
	shortCopy, shortFork = 25 * time.Millisecond, 50 * time.Millisecond
	// longCopy is the longest copy that a pause begins, and longestCopy the same once one has been given up.
	longCopy, longestCopy = 50 * time.Millisecond, 75 * time.Millisecond
	// twinlessLife is how long Ahead expects that a process which could have no twin still can't.
	twinlessLife = time.Minute

	// After freeRounds, each round that leaves a long pause raises the level.
	freeRounds, maxRounds = 12, 24
	// A round that takes this long and gains nothing is not worth repeating as it is.
	longRound = 500 * time.Millisecond
	// For each time that it takes this long, a level is skipped.
	veryLongRound = 4 * time.Second
	// This much is little enough to leave for the pause.
	settled = 1 << 20
	// Up to this much is copied again after a stall, which may have been a hiccup of the host's.
	worthRetrying = 128 << 20
)

// A Level says what it takes for copying to catch up with the actor. Each includes those before it.
type Level int

// The levels.
const (
	Free Level = iota
	// Roomy gives each round half of the node's spare memory for pages, so that the disk does not set the pace.
	Roomy
	// Slowed lets the actor run for a quarter of the time.
	Slowed
	// Crawling lets it run for a moment between stops. Writing and copying both go by
	// processors, and copying then gets most of their time.
	Crawling
)

// A Brake holds back the running actor. Goroutines may share it.
type Brake interface {
	// Set slows the actor, if the level calls for that, until Ahead has returned.
	Set(Level)
	// AwaitTurn returns when copying will delay neither a pause nor a crawling actor's next stop.
	AwaitTurn()
	// Settle returns once each thread has left the system call that it was in, or fails.
	Settle() error
}

// A tally is the outcome of one round of copying ahead.
type tally struct {
	staged, left uint64
	took         time.Duration
	long         bool // A pause would be long now.
}

// callsForTwin reports whether more rounds after this final one would only keep the disk busy.
func (t tally) callsForTwin() bool { return !t.long && t.left > worthRetrying && t.took > longRound }

// A pacer decides how many rounds there are, and at which level. It does no I/O.
type pacer struct {
	level, highest Level
	rounds, stalls int
	best           uint64
}

// next takes the outcome of a round, and reports whether there should be another.
func (p *pacer) next(t tally) bool {
	if p.rounds++; p.rounds == 1 {
		p.best = t.staged
	}
	stalled := t.left > p.best-p.best/4
	if p.best = min(p.best, t.left); stalled {
		p.stalls++
	}
	if !t.long {
		gaining := p.stalls == 0 || p.stalls == 1 && t.left <= worthRetrying
		return gaining && t.left >= settled && p.level < Slowed && p.rounds < freeRounds
	}
	// One short stall may be a burst that passes.
	if stalled && (p.stalls > 1 || t.took > longRound || p.level == Slowed) || p.rounds >= freeRounds && p.level < p.highest {
		if p.level == p.highest {
			return false
		}
		p.level, p.stalls, p.best = min(p.level+1+Level(t.took/veryLongRound), p.highest), 0, t.left
	}
	return p.rounds < maxRounds
}

// Level returns the level at which the last Ahead before a pause begins, given how
// the earlier ones and the pauses since the last cut have ended.
func (t *Tracker) Level() Level {
	if t.Method != Auto || !t.latest.long && t.givenUp == 0 {
		return Free
	}
	return min(Roomy+Level(t.givenUp), Crawling)
}

// copyTime estimates how long a pause would take to copy so many bytes.
func (t *Tracker) copyTime(bytes uint64) time.Duration {
	room, ready := t.stage.Room()
	n := int64(bytes)
	return perGiB(copyPerGiB, n)/time.Duration(copiers()) + perGiB(faultPerGiB, min(n, room)-ready) + perGiB(spillPerGiB, n-room)
}

func forkTime(size uint64) time.Duration { return forkFixed + perGiB(forkPerGiB, int64(size)) }

func perGiB(cost time.Duration, n int64) time.Duration {
	return cost * time.Duration(max(n, 0)>>20) >> 10
}

// beyondTwin returns those of the pages that a twin would probably lack, or take too long to get.
func (s *space) beyondTwin(pages page.Ranges) page.Ranges {
	const uninherited = DontFork | WipeOnFork
	switch {
	case time.Since(s.twinless) < twinlessLife, forkTime(resident(s.listing)) > shortFork:
		return pages
	case flagged(s.listing, uninherited).Len() < forkWorth:
		return nil
	}
	// A runtime that keeps its heap from forks does so with new mappings too.
	return pages.Subtract(spansOf(s.listing, func(v *vma) bool { return v.Flags&uninherited == 0 }))
}

// checkCopy gives up a pause that would have to copy too much. Ahead then tries harder.
func (t *Tracker) checkCopy(bytes uint64) error {
	limit, reason := min(longCopy*time.Duration(1+t.givenUp), longestCopy), ErrTooMuch
	if t.Leaving { // It may copy more only once the strongest brake has failed twice.
		limit, reason = max(limit, longCopy*time.Duration(t.givenUp-int(Crawling-Roomy))), ErrNotYet
	}
	if t.Method != Auto || t.copyTime(bytes) <= limit {
		return nil
	}
	return fmt.Errorf("%d MiB were written too recently to be copied ahead: %w", bytes>>20, reason)
}

// ErrNotYet is ErrTooMuch for an actor that is leaving. In the end each one lets the next pause copy
// more, so cuts that follow one another end in success.
var ErrNotYet = fmt.Errorf("%w", ErrTooMuch)

// ErrTooMuch is why a pause was given up. The next cut slows the actor sooner and more.
var ErrTooMuch = fmt.Errorf("the pause would be long: %w", tracee.ErrBusy)
