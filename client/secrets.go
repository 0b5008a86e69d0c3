package client

import (
	"context"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

func (c *Client) secrets() stetv1connect.SecretServiceClient {
	return stetv1connect.NewSecretServiceClient(c.controllers, rpc.ControllersURL)
}

// SetSecret stores a value that egress nodes may send only to the hosts. With none, a secret that exists keeps its own.
func (c *Client) SetSecret(ctx context.Context, name, value string, hosts ...string) (*v1.Secret, error) {
	return c.SetSecretWith(ctx, &v1.SetSecretRequest{Secret: name, Value: value, Hosts: hosts})
}

// SetSecretWith is [Client.SetSecret] with all the options.
func (c *Client) SetSecretWith(ctx context.Context, req *v1.SetSecretRequest) (*v1.Secret, error) {
	return call(ctx, c, c.secrets().SetSecret, req)
}

// Secret describes the one with a name or an id, without its value.
func (c *Client) Secret(ctx context.Context, name string) (*v1.Secret, error) {
	return call(ctx, c, c.secrets().GetSecret, &v1.SecretRequest{Secret: name})
}

// Secrets describes all of the tenant's.
func (c *Client) Secrets(ctx context.Context) ([]*v1.Secret, error) {
	res, err := call(ctx, c, c.secrets().ListSecrets, &v1.ListSecretsRequest{})
	return res.GetSecrets(), err
}

// RemoveSecret removes one. The requests to which a rule would add it are then refused.
func (c *Client) RemoveSecret(ctx context.Context, name string) error {
	_, err := call(ctx, c, c.secrets().RemoveSecret, &v1.SecretRequest{Secret: name})
	return err
}
