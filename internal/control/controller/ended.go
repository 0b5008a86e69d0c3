package controller

import (
	"context"
	"net/http"
	"strconv"
)

// serveEnded reads a head for an egress node, which cannot.
func (s *server) serveEnded(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), storeTimeout)
	defer cancel()
	if epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64); err == nil && s.repo.Ended(ctx, r.PathValue("id"), epoch) {
		w.WriteHeader(http.StatusGone)
	}
}
