package placement

import (
	"math"

	"github.com/stet-run/stet/internal/base/spec"
)

// Floor returns the highest level that all listed workers have had at once. Workers may
// store what only that level can read, so one that joins below it gets no actors.
func (s *Scheduler) Floor() int { return max(s.floor, 1) }

// raiseFloor takes the floor that a worker has heard of, perhaps from an earlier leader.
// A worker that is down, and has not been heard in this term, holds the floor where it is.
func (s *Scheduler) raiseFloor(heard int) {
	if s.floor = max(s.floor, heard); s.floor >= spec.Level || !s.Warm() {
		return
	}
	lowest := math.MaxInt
	for _, n := range s.nodeList {
		if lowest = min(lowest, n.Level); lowest <= s.floor {
			return
		}
	}
	s.floor = lowest
}
