package engine

// Dirty estimates the bytes of private memory that the tree has changed since the last cut.
// It stops nothing.
func (t *Tree) Dirty() uint64 {
	t.cutting.Lock()
	defer t.cutting.Unlock()
	pids, _ := t.config.Sandbox.Cgroup().Procs() // A group that cannot be read is ending.
	return t.memory.Dirty(pids)
}
