package policy

import "github.com/stet-run/stet/internal/engine/obstacle"

// Sleepers says which sleeping threads a stop leaves alone.
type Sleepers int

// The choices, from the longest pause to the likeliest to be spoilt.
const (
	StopAll Sleepers = iota
	// LeaveUntimed leaves those that only a thread of the actor can wake.
	LeaveUntimed
	// LeaveSheltered also leaves those whose timeout is not due in a usual pause.
	LeaveSheltered
	LeaveAll
)

const (
	// After sleepers have spoilt mostSpoilt attempts in a row, none is left alone.
	mostSpoilt = 4
	// waryCuts keeps spoilt attempts to one cut in so many.
	waryCuts = 16
	// One in everyFailed of the attempts that fail otherwise stops all too: a sleeping call may be all that holds a closed file.
	everyFailed = 4
)

// A caution is what attempts have shown of an actor's sleepers. The zero value leaves all alone.
type caution struct {
	spoilt int // The attempts since the last cut that a sleeper has spoilt.
	failed int // Those that have failed otherwise.
	wary   int // How many more cuts stop those that the outside can wake.
	// shielded is how many more also stop those with a timeout, since one has had to change a queue for a moment.
	shielded int
}

func (c *caution) plan() Sleepers {
	switch {
	case c.spoilt >= mostSpoilt, c.failed%everyFailed == everyFailed-1:
		return StopAll
	case c.wary > 0:
		return LeaveSheltered
	}
	return LeaveAll
}

// note counts an attempt that has ended with err.
func (c *caution) note(err error) {
	switch {
	case err == nil:
		*c = caution{wary: max(c.wary-1, 0), shielded: max(c.shielded-1, 0)}
	case sleeperSpoilt(err):
		// The next stop includes those that woke, which is enough unless it is others each time.
		if c.spoilt++; c.spoilt > 1 || obstacle.In(err, obstacle.Exposed) {
			c.wary = waryCuts
		}
	case !obstacle.In(err, obstacle.SlowStop):
		c.failed++
	}
}

// NoteBriefWork takes the error, if any, of the work in a brief stop. The attempt goes on regardless.
func (c *Checkpoint) NoteBriefWork(err error) {
	if sleeperSpoilt(err) {
		c.policy.sleepers.note(err)
	}
}

func sleeperSpoilt(err error) bool { return obstacle.In(err, obstacle.Woken, obstacle.Exposed) }
