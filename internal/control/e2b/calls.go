package e2b

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
)

// This file makes handlers of the calls on a sandbox's commands and files.

const (
	maxMessage = 4 << 20
	// keepAliveEvery is shorter than the time for which the packages, and most balancers, put up with a silent stream.
	keepAliveEvery = 20 * time.Second
)

var handlerOptions = connect.WithHandlerOptions(connect.WithReadMaxBytes(maxMessage), connect.WithCompression("gzip", nil, nil), request.Codecs)

// explain returns a call's failure as the packages expect it. They take "not found" to be about a file or a process.
func (b sandbox) explain(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if isNotFound(err) || connect.CodeOf(err) == connect.CodeFailedPrecondition {
		if now, lookErr := b.find(ctx, b.id()); isNotFound(lookErr) || lookErr == nil && (now.paused() || now.exited()) {
			why := "the sandbox was killed or reached its end of life, or is paused"
			if now.actor.GetUnsent() {
				why = "the sandbox reached its end of life, and the last bytes of connections that it had closed may not have arrived"
			}
			return rpc.Errorf(connect.CodeUnavailable, "%w: %s", notRunningError{b.id()}, why)
		}
	}
	return bare(err)
}

func plain(serve func(sandbox, http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		b := sandboxOf(r.Context())
		if err := b.explain(r.Context(), serve(b, w, r)); err != nil {
			refuse(w, r, err)
		}
	})
}

func unary[Req, Res any](serve func(sandbox, context.Context, *Req) (*Res, error)) func(procedure string) http.Handler {
	return func(procedure string) http.Handler {
		return connect.NewUnaryHandler(procedure, func(ctx context.Context, req *connect.Request[Req]) (*connect.Response[Res], error) {
			b := sandboxOf(ctx)
			res, err := serve(b, ctx, req.Msg)
			return connect.NewResponse(res), b.explain(ctx, err)
		}, handlerOptions)
	}
}

func streaming[Req, Res any](serve func(sandbox, context.Context, *Req, func(*Res) error) error) func(procedure string) http.Handler {
	return func(procedure string) http.Handler {
		return connect.NewServerStreamHandler(procedure, func(ctx context.Context, req *connect.Request[Req], stream *connect.ServerStream[Res]) error {
			b := sandboxOf(ctx)
			return b.explain(ctx, serve(b, ctx, req.Msg, stream.Send))
		}, handlerOptions)
	}
}

// keepAlive returns what to call in place of send. From its first message until stop, ping is sent now and then.
func keepAlive[T any](ctx context.Context, send func(*T) error, ping *T) (_ func(*T) error, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var mu sync.Mutex
	var pinger sync.WaitGroup
	inTurn := func(m *T) error {
		mu.Lock()
		defer mu.Unlock()
		return send(m)
	}
	begin := sync.OnceFunc(func() {
		pinger.Go(func() {
			for timers.Sleep(ctx, keepAliveEvery) == nil && inTurn(ping) == nil {
			}
		})
	})
	return func(m *T) error { defer begin(); return inTurn(m) }, func() { cancel(); pinger.Wait() }
}
