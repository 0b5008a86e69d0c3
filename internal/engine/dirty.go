package engine

// Dirty estimates the bytes of private memory that the tree has changed since the last cut.
// It stops nothing, and overlooks processes that have started since.
func (t *Tree) Dirty() uint64 {
	t.cutting.Lock()
	defer t.cutting.Unlock()
	return t.memory.Dirty()
}
