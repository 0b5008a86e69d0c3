package engine

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/kernfile"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A rest is what shows that a tree is still as a cut left it. See journal/resting-actors.md.
type rest struct {
	inputs  inputs
	stirred []func() bool // One for each thread.
	awake   bool          // Some thread was not waiting at the cut.
	swapped int64         // The bytes that were in swap.
	until   time.Time     // When a timer first fires, or zero.

	mu      sync.Mutex
	settled bool          // Every thread has been seen back in its call,
	cpu     time.Duration // when the tree had used this much.
}

// inputs count what can reach a tree from outside.
type inputs struct {
	moved   uint64
	packets string
}

func (t *Tree) inputs() inputs {
	var packets []byte
	_ = t.config.Sandbox.InProc(func(dir string) (err error) { // A sandbox that is gone has no cut.
		packets, err = kernfile.Read(dir + "/net/dev")
		return err
	})
	return inputs{t.moved.Load(), string(packets)}
}

// note lists the threads of the stopped tree.
func (r *rest) note(g *tracee.Group) {
	for _, p := range g.Procs {
		for _, t := range p.Threads {
			pending := (t.Status.Pending | t.Status.SharedPending) &^ t.Status.Blocked
			if r.awake = r.awake || !t.Waiting() || pending != 0; r.awake {
				return
			}
			r.stirred = append(r.stirred, t.Stirred())
		}
	}
}

// mayRest completes r after its cut has succeeded.
func (t *Tree) mayRest(r *rest, at time.Time, tasks *task.State) {
	if next, armed := tasks.NextTimer(); armed {
		r.until = at.Add(next)
	}
	if group := t.config.Sandbox.Cgroup(); group.Swaps() {
		has, _ := group.Resident() // It fails only as the actor ends.
		r.swapped = has.Swapped
	}
	t.rest.Store(r)
	t.cutAt.Store(&at)
}

// CutAt returns the instant of the last cut, or zero.
func (t *Tree) CutAt() time.Time { return *cmp.Or(t.cutAt.Load(), &time.Time{}) }

// cooledSince reports whether much has gone to swap since a cut. A restore learns that only from another.
func (t *Tree) cooledSince(r *rest) bool {
	group := t.config.Sandbox.Cgroup()
	if !group.Swaps() {
		return false
	}
	has, _ := group.Resident() // It fails only as the actor ends.
	return has.Swapped-r.swapped > has.Private/16
}

// Unchanged reports whether the last call of Cut succeeded and still describes the tree: no
// thread has run its program since, and nothing has reached it from outside. It does not look
// at the volume. It stops nothing, and in doubt says false. Restore such a cut with the
// clocks of [Needs.Later].
func (t *Tree) Unchanged() bool {
	r := t.rest.Load()
	if r == nil || r.awake || !r.until.IsZero() && time.Until(r.until) <= 0 {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	cpu, err := t.config.Sandbox.Cgroup().CPUTime()
	if err != nil {
		return false
	}
	if !r.settled {
		r.settled, r.cpu = !slices.ContainsFunc(r.stirred, func(stirred func() bool) bool { return stirred() }), cpu
	}
	return r.settled && cpu == r.cpu && t.inputs() == r.inputs && !t.cooledSince(r)
}
