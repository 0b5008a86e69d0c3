package front

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A controller makes maxSweeps at a time, each within sweepTime. A worker repeats one that fails, and what was deleted stays so.
const maxSweeps, sweepTime = 32, 5 * time.Minute

// serveSweep sweeps any actor for any worker, as that deletes only what nothing needs.
func serveSweep(repo *snapshot.Repo) http.HandlerFunc {
	turns := semaphore.NewWeighted(maxSweeps)
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), sweepTime)
		defer cancel()
		err := turns.Acquire(ctx, 1)
		if err == nil {
			defer turns.Release(1)
			err = request.WhileStoreAnswers(ctx, func(ctx context.Context) error { return repo.GC.Sweep(ctx, r.PathValue("id")) })
		}
		if err != nil && !packstore.Lost(err) { // Damage is for fsck, and no repetition would help.
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}
}
