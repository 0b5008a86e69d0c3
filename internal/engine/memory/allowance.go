package memory

import (
	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/host/stage"
)

// A cut may take one allowance of extra memory, for its stage and its twin together: a fifth of
// what the actor has. The last rounds get two thirds of that, and the pause gets the rest.
// Rounds that have to spill anyway get only leastStage, and so do all but the very last while the disk keeps up.
const allowanceShare, leastStage = 5, stage.DefaultAllowance / 3

// allow sizes the allowance for the cut that begins.
func (t *Tracker) allow(has cgroup.Resident) {
	t.due = max(stage.DefaultAllowance, (has.Private+has.Shared)/allowanceShare)
	t.allowance = t.due
	usual := int64(leastStage)
	if t.overdrawn {
		t.allowance *= 3 * allowanceShare
		usual = t.allowance / 3
	}
	t.stage.SetLimits(usual, t.allowance)
}

// overdraw lets this cut keep all its pages in memory, as far as the node's budget goes, and reports whether that is news.
// It is for a disk that even a slowed actor outruns: held to that disk's pace, it would lose most of its time.
func (t *Tracker) overdraw() bool {
	if t.overdrawn {
		return false
	}
	t.overdrawn = true
	t.allow(t.seen)
	return true
}

// weigh judges what a round would have to copy, and gives the stage room for it.
func (t *Tracker) weigh(bytes, unforkable uint64) backlog {
	room, _ := t.stage.Room()
	if !t.forkable(bytes) {
		unforkable = bytes
	}
	room = min(room, t.due)
	third := t.allowance / 3
	inMemory := max(third/2, leastStage)
	if t.diskBound || t.overdrawn {
		inMemory = third
	}
	b := backlog{
		bytes: bytes, cheap: int64(bytes) <= inMemory,
		slight: bytes <= slight, long: copyTime(unforkable, room) > shortPause,
	}
	if b.cheap {
		t.stage.SetLimits(2*third, t.allowance)
	}
	return b
}

// forkable reports whether a twin may hold so many bytes. A fast writer duplicates them all before they are staged.
func (t *Tracker) forkable(bytes uint64) bool {
	return t.Leaving || int64(bytes) <= t.allowance-t.allowance/3
}
