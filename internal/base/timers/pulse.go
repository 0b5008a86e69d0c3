package timers

import "time"

// Pulse keeps a timer pending for the rest of the process's life. A process needs that if it
// waits in blocking system calls and has no timers of its own.
//
// Go 1.26 can miss a thread that enters such a call just as the collector stops the world. The
// process then stands still until that call returns or its next timer is due, or for a minute if
// it has none. See journal/tracing-by-deputy.md.
func Pulse(period time.Duration) {
	go func() {
		for {
			time.Sleep(period)
		}
	}()
}
