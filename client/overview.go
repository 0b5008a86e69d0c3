package client

import (
	"context"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Overview describes the whole cluster. It needs an admin's credentials.
func (c *Client) Overview(ctx context.Context) (*v1.OverviewResponse, error) {
	return call(ctx, c, stetv1connect.NewOverviewServiceClient(c.controllers, rpc.ControllersURL).Overview, &v1.OverviewRequest{})
}
