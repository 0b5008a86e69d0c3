package engine

import (
	"context"

	"github.com/stet-run/stet/internal/engine/memory"
)

// Slow lets the tree run for only a moment in each few tens of milliseconds, until release.
// Cuts may be taken meanwhile. An error from release means that a thread may have been harmed.
func (t *Tree) Slow() (release func() error) {
	ctx, cancel := t.bound(context.Background())
	b := newThrottle(ctx, t)
	b.Set(memory.Crawling)
	return func() error {
		defer cancel()
		t.mu.Lock()
		if t.held != nil {
			cancel() // The throttle waits for its turn to stop the tree.
		}
		t.mu.Unlock()
		_, err := b.release()
		return err
	}
}
