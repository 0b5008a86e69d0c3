//go:build known

package worker

import (
	"context"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
)

type noLeader struct {
	stetv1connect.ControlServiceClient
}

func (noLeader) AdmitLabel(context.Context, *connect.Request[v1.AdmitLabelRequest]) (*connect.Response[v1.AdmitLabelResponse], error) {
	return nil, connect.NewError(connect.CodeUnavailable, nil)
}

func TestKnownALabelPassesTheQuotaWithoutALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link controlLink
		link.worker.Store(&worker{control: noLeader{}})
		if link.admitLabel(t.Context(), "acme/a") == nil {
			t.Error("the label is granted, whatever its tenant has stored")
		}
	})
}
