package engine

import (
	"cmp"
	"errors"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// CrossCheck makes every other cut also read the tree without any shortcut, and fail if the two differ.
// It is for tests, which set it before their first cut.
var CrossCheck bool

// A caution says which sleeping threads a tree's stops leave alone. The zero value leaves all.
type caution struct {
	woken  int // The attempts in a row that a sleeper has spoilt.
	failed int // Those that have failed otherwise.
	wary   int // How many more cuts stop those that the outside can wake.
}

// mostSpoilt is after how many such attempts in a row no sleeper is left alone.
const mostSpoilt = 4

// waryCuts keeps spoilt attempts to one cut in so many.
const waryCuts = 16

func (c *caution) daring() tracee.Daring {
	const everyFailed = 4
	switch {
	case c.woken >= mostSpoilt, c.failed%everyFailed == everyFailed-1: // A sleeping call may be all that holds a closed file.
		return tracee.StopAll
	case c.wary > 0:
		return tracee.LeaveSheltered
	}
	return tracee.LeaveAll
}

// note counts an attempt that has ended with err.
func (c *caution) note(err error) {
	if errors.Is(err, tracee.ErrWoken) {
		// The next stop includes those that woke, which is enough unless it is others each time.
		if c.woken++; c.woken > 1 || errors.Is(err, tracee.ErrExposed) {
			c.wary = waryCuts
		}
	} else if err == nil {
		*c = caution{wary: max(c.wary-1, 0)}
	} else if !errors.Is(err, tracee.ErrSlow) {
		c.failed++
	}
}

// crossCheck compares a capture with one that takes no shortcut, if that is asked for. Every
// other cut goes without, since that stops the sleepers and so changes what the next one meets.
func (c *cutter) crossCheck(p *pause, k *capture) error {
	if !CrossCheck || c.cuts%2 == 1 || k.Tasks.Debugged() {
		return nil
	}
	err := errors.Join(k.pages.CrossCheck(), k.Tasks.CrossCheck(p.Group, k.table, c.config.Sandbox))
	return cmp.Or(p.Check(), err)
}
