package life

import (
	"cmp"
	"time"
)

const (
	// The actor stops after a round that is quick, or hardly quicker than the last.
	maxRounds, quickRound = 6, 200 * time.Millisecond
	// No round at full speed begins after roundsFor.
	roundsFor = 20 * time.Second
	// A last cut takes about as long as the round before. If that of a move is over
	// longBlackout, more follow with the actor slowed, for as long as they are that long and shrink.
	longBlackout = 1200 * time.Millisecond
)

// A sequel is what follows a round.
type sequel int

const (
	again       sequel = iota
	againSlowed        // and slowed from here on
	stop
)

// rounds decides when a handover stops its actor, and does no I/O. A round saves the running
// actor and warms the target, and so carries what changed during the round before.
type rounds struct {
	began          time.Duration
	last, shortest time.Duration
	count          int
	// slowed counts the rounds since the actor was, with the one under way.
	slowed int
}

// next takes the time that a round took.
func (r *rounds) next(now, took time.Duration, moves bool) sequel {
	shrinks := r.count == 0 || took <= r.last*3/4
	r.count, r.last, r.shortest = r.count+1, took, min(cmp.Or(r.shortest, took), took)
	switch {
	case took < quickRound:
		return stop
	case r.slowed == 0 && shrinks && r.count < maxRounds && now-r.began < roundsFor:
		return again
	case moves && took > longBlackout && (r.slowed < 2 || shrinks): // The first carries what was changed at full speed.
		r.slowed++
		return againSlowed
	}
	return stop
}
