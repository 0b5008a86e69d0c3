package rpc

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// waitedHeader gives the milliseconds for which a caller had been trying a call when its connection was ready.
	waitedHeader = "Stet-Waited"
	// attemptHeader numbers the requests of a call, from 1.
	attemptHeader = "Stet-Attempt"
	// ReusableHeader says that a later call may have the same request id, and claim to be its first attempt.
	ReusableHeader = "Stet-Reusable"
	// ActorHeader gives the ID of the actor that a call is for. In a refusal it gives that of another which has had the name since before the call.
	ActorHeader = "Stet-Actor"
)

type beganKey struct{}

type attempts struct {
	began time.Time
	count atomic.Int64
}

// WithBegan returns a context for all attempts at a call that begins now. Their requests tell the server how long ago that is, and which attempt they are.
func WithBegan(ctx context.Context) context.Context {
	return context.WithValue(ctx, beganKey{}, &attempts{began: time.Now()})
}

// Uncount takes back the call's last attempt, which is known to have had no effect.
func Uncount(ctx context.Context) {
	if a, ok := ctx.Value(beganKey{}).(*attempts); ok {
		a.count.Add(-1)
	}
}

// setWaited must be called after the request's connection is made, which is as far back as the server counts.
func setWaited(r *http.Request) {
	if a, ok := r.Context().Value(beganKey{}).(*attempts); ok {
		r.Header.Set(waitedHeader, strconv.FormatInt(time.Since(a.began).Milliseconds(), 10))
		r.Header.Set(attemptHeader, strconv.FormatInt(a.count.Add(1), 10))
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

// Attempt returns the number of a request among those of its call, or 0 if the caller does not say.
func Attempt(h http.Header) uint64 {
	n, _ := strconv.ParseUint(h.Get(attemptHeader), 10, 32)
	return n
}
