package sched

import "time"

// This file has the rule by which an actor without an interval is cut: once it is expected to have done enough to be worth a cut,
// which mostly costs the same however little has changed. See journal/cadence.md.

const (
	// A cut is worth taking for worthTime of the actor's processor time, or for worthBytes of stored changes.
	worthTime, worthBytes = 100 * time.Millisecond, 1e6
	// restAim is the greatest age of the cut of an actor that does less.
	restAim = 2500 * time.Millisecond
)

// A stake measures how fast an actor gathers work that a death would undo.
type stake struct {
	// worthwhile is how long it has last taken to gather a cut's worth, or 0 if that is unknown.
	worthwhile time.Duration
	// Since measured, when it had used so much processor time, its cuts have stored gathered bytes.
	measured time.Time
	used     time.Duration
	gathered uint64
	// called is when somebody outside last made a request of it.
	called time.Time
}

// Called says that an actor is about to get a request. What that changes is worth a cut, however little it is.
func (p *Plan) Called(now time.Time, a *Actor) { a.called = now }

// weigh takes the outcome of a cut, or of a look that has found no change. Cuts in quick succession count as one.
func (s *stake) weigh(at time.Time, o Outcome) {
	s.gathered += o.Stored
	if elapsed := at.Sub(s.measured); elapsed >= aim/2 {
		worth := max(float64(o.Used-s.used)/float64(worthTime), float64(s.gathered)/worthBytes)
		s.worthwhile = time.Duration(min(float64(elapsed)/worth, float64(restAim)))
		s.measured, s.used, s.gathered = at, o.Used, 0
	}
}

// deserved returns the age at which the actor is worth a cut.
func (s *stake) deserved() time.Duration {
	if s.measured.Before(s.called.Add(aim / 2)) { // An earlier cut may have come before the answer.
		return aim
	}
	return max(s.worthwhile, aim)
}
