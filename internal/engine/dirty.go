package engine

import "github.com/stet-run/stet/internal/base/page"

// Dirty estimates the bytes of private memory that the tree has changed since the last cut.
// It stops nothing.
func (t *Tree) Dirty() uint64 {
	t.cutting.Lock()
	defer t.cutting.Unlock()
	pids, _ := t.config.Sandbox.Cgroup().Procs() // A group that cannot be read is ending.
	return t.memory.Dirty(pids)
}

// Expect spares a tree that has just been restored the faults of the pages that it is likely to rewrite, by their space.
// The next cut holds their regions whole. It does nothing if memory is loaded on demand.
func (t *Tree) Expect(rewritten func(space string) page.Ranges) {
	t.cutting.Lock()
	defer t.cutting.Unlock()
	if t.load.Load() == nil {
		t.memory.Expect(rewritten)
	}
}
