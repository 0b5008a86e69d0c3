package controller

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/front"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/leader"
)

// listenForOldNodes tells an older cluster that was stopped from one that still runs. A term's first write shuts every node below
// [version.Oldest] out for good. So under an outdated index the leader first only listens, for as long as a running node takes to call,
// and fails with [version.ErrTooOld] if such a node does.
func listenForOldNodes(ctx context.Context, w *index.Writer, serve func(*front.Local)) error {
	if outdated, err := w.Outdated(ctx); !outdated {
		return err
	}
	ctx, found := context.WithCancelCause(ctx)
	defer found(nil)
	notYet := rpc.Errorf(connect.CodeUnavailable, "the leader is making sure that no older node runs")
	hear := func(name string, reported uint32) error {
		if err := version.Admit("node "+name, reported); err != nil {
			found(err)
		}
		return notYet
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		_ = connect.NewErrorWriter().Write(w, r, notYet) // The caller has gone.
	})
	listen(mux, api.ControlServiceAnnounceProcedure, func(ctx context.Context, m *v1.AnnounceRequest) error { return hear(caller.Of(ctx).Node, m.Version) })
	listen(mux, api.ControlServiceRenewProcedure, func(_ context.Context, m *v1.RenewRequest) error { return hear(m.Owner.GetNode(), m.Version) })
	listen(mux, api.RelayServiceRenewAllProcedure, func(_ context.Context, all *v1.RenewAllRequest) error {
		for _, m := range all.Renewals {
			_ = hear(m.Owner.GetNode(), m.Version) // It is always notYet.
		}
		return notYet
	})
	serve(&front.Local{Handler: mux, Metrics: func(monitor.Report) {}})
	_ = timers.Sleep(ctx, leader.Present) // The cause says why it ended early.
	return context.Cause(ctx)
}

// listen serves a procedure that always fails.
func listen[Req any](mux *http.ServeMux, procedure string, hear func(context.Context, *Req) error) {
	mux.Handle(procedure, connect.NewUnaryHandler(procedure, func(ctx context.Context, req *connect.Request[Req]) (*connect.Response[emptypb.Empty], error) {
		return nil, hear(ctx, req.Msg)
	}, front.HandlerOptions))
}
