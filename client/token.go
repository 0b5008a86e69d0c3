package client

import (
	"context"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// CreateToken makes a token for a tenant, or for the default one if that is empty. Its secret is never shown again.
func (c *Client) CreateToken(ctx context.Context, tenant, note string) (token *v1.Token, secret string, err error) {
	res, err := call(ctx, c, c.api.CreateToken, &v1.CreateTokenRequest{Tenant: tenant, Note: note})
	return res.GetToken(), res.GetSecret(), err
}

// Tokens lists the tokens of a tenant, or of all if that is empty.
func (c *Client) Tokens(ctx context.Context, tenant string) ([]*v1.Token, error) {
	res, err := call(ctx, c, c.api.ListTokens, &v1.ListTokensRequest{Tenant: tenant})
	return res.GetTokens(), err
}

// RevokeToken ends the token with an ID, and within seconds the calls that use it.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := call(ctx, c, c.api.RevokeToken, &v1.RevokeTokenRequest{Id: id})
	return err
}
