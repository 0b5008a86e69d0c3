package engine

import (
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/shmem"
)

// Forget has the next cut hold all memory, in new spaces, as the first after [Attach] does.
func (t *Tree) Forget() {
	t.cutting.Lock()
	defer t.cutting.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	t.rest.Store(nil)
	t.memory.Close()
	t.memory, t.shared = memory.NewTracker(t.config.Stage, t.config.Sandbox.Cgroup()), shmem.NewTracker(t.config.Stage, t.config.Sandbox)
}
