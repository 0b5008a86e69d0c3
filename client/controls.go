package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/controls"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Update publishes more ports of an actor, gives it a new lifetime, or shares it.
func (c *Client) Update(ctx context.Context, req *v1.UpdateRequest) (*v1.Actor, error) {
	res, err := call(ctx, c, c.api.Update, req)
	return res.GetActor(), err
}

// ForkWith is [Client.Fork] with all the options.
func (c *Client) ForkWith(ctx context.Context, req *v1.ForkRequest) (*v1.Actor, error) {
	return c.create(ctx, controls.OfFork(req), req.RequestId == "", func() (*v1.Actor, error) {
		res, err := call(ctx, c, c.api.Fork, req)
		return res.GetActor(), err
	})
}

// create has begin make an actor, and sees to it that none is left without the controls in asked. A leader from before those would drop them.
// Unless the call is fresh it may be a late repetition, whose actor has been updated since.
func (c *Client) create(ctx context.Context, asked *v1.Spec, fresh bool, begin func() (*v1.Actor, error)) (*v1.Actor, error) {
	if !controls.In(asked) {
		return begin()
	}
	tooOld := plainError{connect.NewError(connect.CodeFailedPrecondition, controls.ErrUnknown)}
	_, answer := callAsItIs(ctx, c, c.api.Update, &v1.UpdateRequest{})
	if known, err := controls.Known(answer); err != nil {
		return nil, err
	} else if !known {
		return nil, tooOld
	}
	actor, err := begin()
	if err == nil && fresh && !controls.In(actor.GetSpec()) { // Such a leader has come in between.
		return nil, errors.Join(tooOld, c.Remove(ctx, actor.GetName()))
	}
	return actor, err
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
