package timers

import "time"

var started = time.Now()

// UntilBeat returns the time until the process's age is next a multiple of period. Chores that
// wait for that run together, and waking an idle process costs more than most chores do.
func UntilBeat(period time.Duration) time.Duration {
	return period - (time.Since(started)%period+period)%period
}
