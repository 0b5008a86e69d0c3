package priority

import "time"

// A rush also favours whatever else the process is doing. That could keep every processor from the threads that it waits for, and from
// the tasks that carry a heartbeat. So each spurt is repaid by a breather as long. See journal/bugs/rushes-without-a-gap.md.
const (
	spurt, leastSpurt = 40 * time.Millisecond, 20 * time.Millisecond
	// mostOwed bounds the breather after a spurt in which the process stood still.
	mostOwed = time.Second
)

// An allowance is the time for which a process may be real-time. It does no I/O. The zero value is full.
type allowance struct {
	spending bool
	left     time.Duration
	at       time.Time
}

// next reports whether a process that wants to may be real-time from now on, and for how long that answer lasts, or 0 if nothing is wanted.
func (a *allowance) next(now time.Time, wanted bool) (on bool, lasts time.Duration) {
	if passed := now.Sub(a.at); a.spending {
		a.left = max(a.left-passed, -mostOwed)
	} else {
		a.left += min(passed, spurt-a.left)
	}
	a.at, a.spending = now, wanted && (a.left >= leastSpurt || a.spending && a.left > 0)
	switch {
	case a.spending:
		return true, a.left
	case wanted:
		return false, leastSpurt - a.left
	}
	return false, 0
}
