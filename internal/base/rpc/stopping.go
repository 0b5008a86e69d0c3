package rpc

import (
	"context"
	"net/http"
)

// silentAfter breaks off every reply of h once ctx has ended. A handler then fails
// because its server is stopping, and its caller would take that for a verdict.
func silentAfter(ctx context.Context, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.ServeHTTP(silenced{w, ctx}, r)
		if ctx.Err() != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// A silenced writer sends nothing once its context has ended.
type silenced struct {
	http.ResponseWriter
	ctx context.Context
}

func (w silenced) WriteHeader(status int) {
	if w.ctx.Err() == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w silenced) Write(p []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

// FlushError is for [http.ResponseController].
func (w silenced) FlushError() error {
	if err := w.ctx.Err(); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Flush implements [http.Flusher], which Connect's streams need.
func (w silenced) Flush() { _ = w.FlushError() } // The next write fails too.

// Unwrap is for [http.ResponseController].
func (w silenced) Unwrap() http.ResponseWriter { return w.ResponseWriter }
