package front

import (
	"context"
	"net/http"
	"strconv"

	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
)

// serveEnded reads a head for an egress node, which cannot.
func serveEnded(repo *snapshot.Repo) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), request.StoreTimeout)
		defer cancel()
		if epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64); err == nil && repo.Heads.Ended(ctx, r.PathValue("id"), epoch) {
			w.WriteHeader(http.StatusGone)
		}
	}
}
