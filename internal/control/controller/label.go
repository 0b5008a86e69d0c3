package controller

import (
	"context"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
)

// AdmitLabel implements the API.
func (t *term) AdmitLabel(ctx context.Context, req *connect.Request[v1.AdmitLabelRequest]) (*connect.Response[v1.AdmitLabelResponse], error) {
	_, err := t.quotas.admit(ctx, spec.Tenant(req.Msg.Name))
	return connect.NewResponse(&v1.AdmitLabelResponse{}), err
}
