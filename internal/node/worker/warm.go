package worker

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Warm implements the API.
func (w *worker) Warm(ctx context.Context, req *connect.Request[v1.WarmRequest]) (*connect.Response[v1.WarmResponse], error) {
	return connect.NewResponse(&v1.WarmResponse{}), w.host.Warm(ctx, req.Msg.Id)
}

// warmer returns the call that warms the next owner of an actor, or nil if it has none.
func (w *worker) warmer(req *v1.StopRequest) func(context.Context) error {
	if req.ToAddress == "" {
		return nil
	}
	return func(ctx context.Context) error {
		// The rest of the handover's time is for the move itself, which works without this.
		deadline, _ := ctx.Deadline()
		ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
		transport := rpc.NewTransport(w.Identity, pki.Worker)
		defer transport.CloseIdleConnections()
		target := stetv1connect.NewWorkerServiceClient(&http.Client{Transport: transport}, "https://"+req.ToAddress)
		_, err := target.Warm(ctx, connect.NewRequest(&v1.WarmRequest{Id: req.Id}))
		return err
	}
}
