package snapshot

import "github.com/stet-run/stet/internal/base/page"

// Preview returns the spaces that a cut with those changes would have, and stores nothing. It takes turns with Upload, Spool
// and Commit, and the caller closes the result before the next of those.
func (w *Writer) Preview(changes []page.Change) *page.Overlay {
	return page.NewOverlay(w.Newest(), changes)
}

// Newest returns the spaces of the newest cut that is spooled or committed. Later cuts can make their reads fail.
func (w *Writer) Newest() page.Source {
	w.mu.Lock()
	defer w.mu.Unlock()
	from := w.newestLocked()
	return w.repo.Packs.Spaces(from.manifest, from.index)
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
