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
