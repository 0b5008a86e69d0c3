package memory

// Dirty returns about how many bytes of tracked memory have been written since the last cut.
func (t *Tracker) Dirty() (n uint64) {
	t.dropExited()
	for _, s := range t.spaces {
		if s.uffd >= 0 {
			vmas, _ := listMappings(s.tid, false) // A process may end at any time.
			n += s.owed.Union(s.unprotected(s.registerNew(vmas))).Len()
		}
	}
	return n
}
