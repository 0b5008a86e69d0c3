package enginetest

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/stet-run/stet/internal/host/cgroup"
)

// memoryLimit is what a test's actor may use, unless Limit has lowered it.
const memoryLimit = 8 << 30

// Limit lowers the memory limit of the present sandbox until lift.
func (a *Actor) Limit(bytes int64) (lift func()) {
	a.t.Helper()
	lift, err := a.Sandbox.Cgroup().Headroom(bytes - memoryLimit)
	a.must(err)
	return lift
}

// Reclaim has the kernel take all the pages that it can from the actor, as at its limit. Any goroutine may call it.
func (a *Actor) Reclaim() {
	paths, err := cgroup.ForActor(filepath.Base(a.Sandbox.Cgroup().UnifiedPath()))
	if err != nil {
		a.t.Error(err)
		return
	}
	file := "memory.force_empty"
	if paths.Memory == paths.Unified {
		file = "memory.reclaim"
	}
	_ = os.WriteFile(filepath.Join(paths.Memory, file), []byte("8G"), 0) // It fails when there is no more to take.
}

// RestoreWithin is like TryRestore, with so much memory at most until lift.
func (a *Actor) RestoreWithin(limit int64) (lift func()) {
	a.t.Helper()
	a.Reboot()
	lift = a.Limit(limit)
	ctx, cancel := a.context()
	defer cancel()
	defer a.pumpAll()
	a.must(a.Tree.Restore(ctx, bytes.Clone(a.Last.State), a.Store))
	return lift
}
