package life

import (
	"cmp"
	"time"
)

const (
	// The actor stops once a round was quick, and its last cut is expected to be.
	quickRound = 200 * time.Millisecond
	// No round at full speed begins after roundsFor.
	roundsFor = 20 * time.Second
	// A round of under smallRound bytes mostly waits for answers, so fewer bytes would not shorten it.
	// An actor that has changed so little is slowed only if its last cut is expected to take over longBlackout.
	smallRound, longBlackout = 8 << 20, 1200 * time.Millisecond
)

// A sequel is what follows a round.
type sequel int

const (
	again       sequel = iota
	againSlowed        // and slowed from here on
	stop
)

// A round saves the running actor and warms the target.
type round struct {
	took time.Duration
	// carried is about how many bytes it has stored, and left how many the actor has changed meanwhile.
	carried, left uint64
}

// expected returns how long a last cut would take after the round.
func (r round) expected() time.Duration {
	return time.Duration(float64(r.took) * float64(max(r.left, smallRound)) / float64(max(r.carried, smallRound)))
}

// shrinks reports whether the next round would have much less to carry.
func (r round) shrinks() bool { return r.left < r.carried/4*3 }

// rounds decides when a move stops its actor, and does no I/O. See journal/short-blackouts.md.
type rounds struct {
	began, shortest time.Duration
	slowed          bool
}

// next takes the round that has just ended.
func (r *rounds) next(now time.Duration, last round) sequel {
	r.shortest = min(cmp.Or(r.shortest, last.took), last.took)
	expected := last.expected()
	switch {
	case max(last.took, expected) < quickRound:
		return stop
	case r.slowed && last.shrinks():
		return againSlowed
	case r.slowed:
		return stop
	case last.shrinks() && now-r.began < roundsFor:
		return again
	case last.left > smallRound || expected > longBlackout:
		r.slowed = true
		return againSlowed
	}
	return stop
}
