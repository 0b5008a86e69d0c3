package trust

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// This file has nodes that want to end their runs, and can choose when, do so one at a time.

// turnRest is the mean time between two looks at the others.
const turnRest = 500 * time.Millisecond

// AwaitTurn returns once each of the node's groups has a majority without it, or the node stops.
// Its account then says that it is going, so no other counts on it until its next run serves.
func (disk *Disk) AwaitTurn() {
	for {
		disk.going.Store(true) // First, so that of two who ask together at least one sees the other.
		if disk.dispensable() {
			return
		}
		disk.going.Store(false)
		if timers.Sleep(disk.local.Ctx, rand.N(2*turnRest)) != nil {
			return
		}
	}
}

func (disk *Disk) dispensable() bool {
	c := Census{disk.account()}
	for _, m := range disk.fellows(c) {
		if a, answered := disk.accountOf(m, len(c[0].Logs)); answered && !a.Waiting && !a.Going {
			c = append(c, a)
		}
	}
	for g := range c[0].Logs {
		seats, own := disk.ownSeats(c, g)
		voters := slices.DeleteFunc(c[1:].Present(seats.Voters), func(a Account) bool { // One with older seats may count on this node.
			return a.Reports[g].Index == 0 || a.Reports[g].Seats.Since != seats.Since
		})
		if own && 2*len(voters) <= len(seats.Voters) {
			return false
		}
	}
	return true
}
