package lease

import (
	"fmt"
	"time"
)

// The bounds and default of a short lease's term. A term of TTL needs no votes.
const (
	MinTerm     = 500 * time.Millisecond
	DefaultTerm = 1500 * time.Millisecond
)

// CheckTerm returns an error unless a term is within the bounds, or 0 for the default.
func CheckTerm(term time.Duration) error {
	if term != 0 && (term < MinTerm || term > TTL) {
		return fmt.Errorf("a lease of %v is out of range: choose from %v to %v", term, MinTerm, TTL)
	}
	return nil
}

// A Beat is a worker's heartbeat to every controller.
//
// With Voters it is also a promise that holds for the rest of the lease: beyond Left, and beyond any
// renewal through the store after Seq, the worker runs only within Term of a beat that most voters have answered.
type Beat struct {
	Lease string
	Term  time.Duration
	// Voters has one place for each controller that the worker knows. One that has not answered yet is empty, and may be filled.
	Voters []string
	Seq    uint64
	Left   time.Duration
	// Sent stays with the worker.
	Sent time.Duration
}

// A Vote is a controller's answer to a beat.
type Vote struct {
	// Voter names the controller, and Boot this run of it.
	Voter, Boot string
	// Sealed says that it votes for the lease no more.
	Sealed bool
}

// A Testimony is what one controller knows of a lease.
type Testimony struct {
	Owner Owner
	Voter string
	// Term, Voters and Seq are from the beats that it has heard. Voters is nil if there were none.
	Term   time.Duration
	Voters []string
	Seq    uint64
	// Left is for how long those beats may still let the worker run.
	Left time.Duration
	// Quiet is for how long it has heard none.
	Quiet time.Duration
	// Uptime bounds what it remembers. It may have voted just before.
	Uptime time.Duration
	Sealed bool
}

// The steps of a short lease, as parts of its term.
func beatEvery(term time.Duration) time.Duration  { return term / 8 }
func doubtAfter(term time.Duration) time.Duration { return term / 3 }
func storeAfter(term time.Duration) time.Duration { return term * 2 / 5 }
func sealBefore(term time.Duration) time.Duration { return term / 12 }

// stretch returns d on another machine's clock, which may run 1% faster.
func stretch(d time.Duration) time.Duration { return d + d/100 }

func majority(of int) int { return of/2 + 1 }
