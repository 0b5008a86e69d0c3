package rpc

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// waitedHeader gives the milliseconds for which a caller has been trying a call.
const waitedHeader = "Stet-Waited"

// SetBegan tells the server of a request that the call, of which it may be a repetition, began at that time.
func SetBegan(h http.Header, began time.Time) {
	h.Set(waitedHeader, strconv.FormatInt(time.Since(began).Milliseconds(), 10))
}

type beganKey struct{}

// WithBegan returns a request's context, which then knows when its call began.
func WithBegan(r *http.Request) context.Context {
	waited, _ := strconv.ParseUint(r.Header.Get(waitedHeader), 10, 32) // Most callers send none.
	return context.WithValue(r.Context(), beganKey{}, time.Now().Add(-time.Duration(waited)*time.Millisecond))
}

// Began returns when the call behind a context from [WithBegan] was first tried, on this machine's clock. For any other it is now.
func Began(ctx context.Context) time.Time {
	if began, ok := ctx.Value(beganKey{}).(time.Time); ok {
		return began
	}
	return time.Now()
}
