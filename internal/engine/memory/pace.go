package memory

import (
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/page"
)

// Where no twin can hold a cut, the pause must copy whatever is left. These rules keep that short.
const (
	// shortCopy is how long a copy Ahead aims to leave for the pause.
	shortCopy = 25 * time.Millisecond
	// longCopy is the longest copy that a pause begins. Each pause that is given up adds as much again.
	longCopy = 50 * time.Millisecond
	// twinlessLife is how long Ahead expects that a process which could have no twin still can't.
	twinlessLife = time.Minute
	// hardestBrake is the highest level that Ahead passes to a Brake.
	hardestBrake = 4
)

// A Brake slows the running actor, and more so at each level from 1. It holds until Ahead returns.
type Brake func(level int)

// copyTime estimates how long a pause would take to copy so many bytes.
func (t *Tracker) copyTime(bytes uint64) time.Duration {
	room, ready := t.stage.Room()
	n := int64(bytes)
	return perGiB(copyPerGiB, n)/time.Duration(copiers()) + perGiB(faultPerGiB, n-ready) + perGiB(spillPerGiB, n-room)
}

func perGiB(cost time.Duration, n int64) time.Duration {
	return cost * time.Duration(max(n, 0)>>20) >> 10
}

// beyondTwin returns those of the pages that a twin would probably lack.
func (s *space) beyondTwin(pages page.Ranges) page.Ranges {
	const uninherited = DontFork | WipeOnFork
	switch {
	case time.Since(s.twinless) < twinlessLife:
		return pages
	case flagged(s.listing, uninherited).Len() < forkWorth:
		return nil
	}
	// A runtime that keeps its heap from forks does so with new mappings too.
	return pages.Subtract(spansOf(s.listing, func(v *vma) bool { return v.Flags&uninherited == 0 }))
}

// checkCopy gives up a pause that would have to copy too much. Ahead then tries harder.
func (t *Tracker) checkCopy(bytes uint64) error {
	if t.Method != Auto || t.copyTime(bytes) <= longCopy*time.Duration(1+t.givenUp) {
		return nil
	}
	return fmt.Errorf("%d MiB were written too recently to be copied ahead: %w", bytes>>20, ErrTooMuch)
}

// ErrTooMuch is why a pause was given up. Each one lets the next copy more, so cuts that follow one another end in success.
var ErrTooMuch = fmt.Errorf("the pause would be long: %w", tracee.ErrBusy)
