package snapshot

import "github.com/stet-run/stet/internal/base/page"

// Preview returns the spaces that a cut with those changes would have, and stores nothing. It takes turns with Upload, Spool
// and Commit, and the caller closes the result before the next of those.
func (w *Writer) Preview(changes []page.Change) *page.Overlay {
	w.mu.Lock()
	defer w.mu.Unlock()
	from := w.newestLocked()
	return page.NewOverlay(w.repo.Packs.Spaces(from.manifest, from.index), changes)
}

// SizeAfter returns the bytes that a space will have after a change which borrows none. It takes turns as Preview does.
func (w *Writer) SizeAfter(c page.Change) uint64 {
	w.mu.Lock()
	old := w.newestLocked().index[c.Space]
	w.mu.Unlock()
	size := c.Written.Len()
	if c.Reset {
		return size
	}
	for _, e := range old {
		size += e.Len()
	}
	return size - old.Within(c.Written.Union(c.Discarded)).Ranges().Len()
}
