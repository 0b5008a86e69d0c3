package client

import (
	"context"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Update publishes more ports of an actor, gives it other limits, outbound rules, labels or a new lifetime, or shares it.
func (c *Client) Update(ctx context.Context, req *v1.UpdateRequest) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Update, req)
	return res.GetActor(), err
}

// Restart starts an actor's program afresh on its files, or another if there are args, and returns once that runs.
func (c *Client) Restart(ctx context.Context, name string, args ...string) (*v1.Actor, error) {
	return c.RestartWith(ctx, &v1.RestartRequest{Name: name, Args: args})
}

// RestartWith is [Client.Restart] with a whole request, whose id several callers may share.
func (c *Client) RestartWith(ctx context.Context, req *v1.RestartRequest) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Restart, req)
	return res.GetActor(), err
}

// ResumeWith is [Client.Resume] with all the options.
func (c *Client) ResumeWith(ctx context.Context, req *v1.ResumeRequest) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Resume, req)
	return res.GetActor(), err
}

// ForkWith is [Client.Fork] with all the options, such as a template to start from.
func (c *Client) ForkWith(ctx context.Context, req *v1.ForkRequest) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Fork, req)
	return res.GetActor(), err
}

func (c *Client) quotas() stetv1connect.QuotaServiceClient {
	return stetv1connect.NewQuotaServiceClient(c.controllers, rpc.ControllersURL)
}

// SetQuota replaces a tenant's limits.
func (c *Client) SetQuota(ctx context.Context, tenant string, limit *v1.Amounts) (*v1.Quota, error) {
	return call(ctx, c, c.quotas().SetQuota, &v1.SetQuotaRequest{Tenant: tenant, Limit: limit})
}

// Quotas describes the tenants that have limits, or with a token its own.
func (c *Client) Quotas(ctx context.Context) ([]*v1.Quota, error) {
	res, err := call(ctx, c, c.quotas().ListQuotas, &v1.ListQuotasRequest{})
	return res.GetQuotas(), err
}

// DescribeKey says which of the cluster's keys is in use. If id names another, it also says why that one is not.
func (c *Client) DescribeKey(ctx context.Context, id string) (*v1.DescribeKeyResponse, error) {
	return call(ctx, c, c.api.DescribeKey, &v1.DescribeKeyRequest{Id: id})
}
