package rpc

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// waitedHeader gives the milliseconds for which a caller had been trying a call when its connection was ready.
const waitedHeader = "Stet-Waited"

type beganKey struct{}

// WithBegan returns a context for all attempts at a call that begins now. Their requests tell the server how long ago that is.
func WithBegan(ctx context.Context) context.Context {
	return context.WithValue(ctx, beganKey{}, time.Now())
}

// setWaited must be called after the request's connection is made, which is as far back as the server counts.
func setWaited(r *http.Request) {
	if began, ok := r.Context().Value(beganKey{}).(time.Time); ok {
		r.Header.Set(waitedHeader, strconv.FormatInt(time.Since(began).Milliseconds(), 10))
	}
}

// Waited returns for how long a request's caller had been trying, and whether it says so.
func Waited(r *http.Request) (time.Duration, bool) {
	ms, err := strconv.ParseUint(r.Header.Get(waitedHeader), 10, 32)
	if err != nil {
		return 0, false
	}
	return time.Duration(ms) * time.Millisecond, true
}
