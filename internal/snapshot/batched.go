package snapshot

import (
	"context"
	"os"
	"time"

	"github.com/stet-run/stet/internal/batch"
	"github.com/stet-run/stet/internal/blob"
)

// batched puts a node's commits into batches if STET_COMMIT_WINDOW gives the time between them.
// Every process of a cluster must have it or none.
func batched(s blob.Store) blob.Store {
	if window, err := time.ParseDuration(os.Getenv("STET_COMMIT_WINDOW")); err == nil {
		return batch.New(s, window)
	}
	return s
}

// Collect frees the storage that several actors shared, once none needs it.
func (r *Repo) Collect(ctx context.Context) error {
	if s, ok := r.store.(*batch.Store); ok {
		return s.Collect(ctx)
	}
	return nil
}
