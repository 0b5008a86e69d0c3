package memory

import (
	"context"
	"time"

	"github.com/stet-run/stet/internal/host/cgroup"
)

// A pause may count on one allowance of extra memory, for what it copies and its twin together:
// a fifth of what the actor has. The rounds before it use the buffer that the node's stages share.
const allowanceShare, leastAllowance = 5, 48 << 20

// longestTurn is how long a cut waits for others to leave the shared buffer, before it spills.
const longestTurn = 3 * time.Second

// allow sizes the allowance for the cut that begins.
func (t *Tracker) allow(has cgroup.Resident) {
	t.allowance = max(leastAllowance, (has.Private+has.Shared)/allowanceShare)
}

// AwaitTurn returns when the stage has memory for the hot pages, which it keeps until done, or when that has taken too long.
// Waiting costs the actor nothing, and spilling slows it.
func (t *Tracker) AwaitTurn(ctx context.Context) (done func()) {
	if t.hotCut <= leastAllowance || t.Leaving {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, longestTurn-t.waited)
	defer cancel()
	began := time.Now()
	defer func() { t.waited += time.Since(began) }()
	return t.stage.AwaitRoom(ctx, t.hotCut)
}

// weigh judges what a round would have to copy, and announces it to the stage.
func (t *Tracker) weigh(bytes, unforkable uint64) backlog {
	room, _ := t.stage.Room()
	if !t.forkable(bytes) {
		unforkable = bytes
	}
	return backlog{
		bytes: bytes, cheap: t.stage.Expect(int64(bytes)) && int64(bytes) <= t.allowance/3,
		slight: bytes <= slight, long: copyTime(unforkable, min(room, t.allowance)) > shortPause,
	}
}

// forkable reports whether a twin may hold so many bytes. A fast writer duplicates them all before they are staged.
func (t *Tracker) forkable(bytes uint64) bool {
	return t.Leaving || int64(bytes) <= t.allowance-t.allowance/3
}
