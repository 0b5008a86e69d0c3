package life

import "time"

const (
	// The actor stops after a round that is quick, or hardly quicker than the last.
	maxRounds, quickRound = 6, 200 * time.Millisecond
	// No round at full speed begins after roundsFor.
	roundsFor = 20 * time.Second
	// A move whose last cut would take longer than longBlackout to save has one more round, with the actor slowed.
	longBlackout = 3 * time.Second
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
	began  time.Duration
	last   time.Duration
	count  int
	slowed bool
}

// next takes the time that a round spent on saving, and in all.
func (r *rounds) next(now, saving, took time.Duration, moves bool) sequel {
	shrinks := r.count == 0 || took <= r.last*3/4
	r.count, r.last = r.count+1, took
	switch {
	case r.slowed || took < quickRound:
		return stop
	case shrinks && r.count < maxRounds && now-r.began < roundsFor:
		return again
	case moves && saving > longBlackout:
		r.slowed = true
		return againSlowed
	}
	return stop
}
