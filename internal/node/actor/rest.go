package actor

import (
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/fence"
)

// Status never waits for a cut or for the store.
func (in *saver) Status() Status {
	if in.ctx.Err() == nil {
		in.resting()
	}
	return in.readStatus()
}

// resting reports whether the store or the follower has a cut that still holds all of the actor, and if so sets its age to zero.
// Only the actor's own processes change its volume.
func (in *saver) resting() bool {
	cut, now := in.keptCut.Load(), time.Now()
	if cut == 0 || !in.tree.Unchanged() || in.logs.Unsaved() || in.commands.Changed() || in.keptCut.Load() != cut {
		return false
	} else if cut != in.committedCut.Load() {
		return in.feed.StillHolds(cut, now)
	}
	in.updateStatus(func(s *Status) {
		if now.After(s.CutAt) {
			s.CutAt = now
		}
	})
	return true
}

// Called says that the actor is about to get a request. The scheduler hears of one in each calledEvery.
func (in *saver) Called() {
	const calledEvery = 100 * time.Millisecond
	if tick := int64(fence.Now() / calledEvery); in.joined.Load() && in.called.Swap(tick) != tick {
		in.client().Called()
	}
}

// An actor has gone quiet when it uses under one part in quietShare of a processor, after it has used over one in busyShare.
const busyShare, quietShare = 10, 100

// watchQuiet tells the scheduler when the actor stops working, as when it begins to wait for its model.
func (in *saver) watchQuiet(period time.Duration) {
	var last time.Duration
	// All actors look at the same instants, so that the worker wakes once for them.
	for busy := false; timers.Sleep(in.ctx, time.Until(time.Now().Truncate(period).Add(period))) == nil; {
		used, _ := in.sandbox.Cgroup().CPUTime() // It fails only as the instance ends.
		if now := used-last > period/busyShare || busy && used-last >= period/quietShare; now != busy {
			busy = now
			in.client().Quiet(!busy)
		}
		last = used
	}
}
