package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Metrics returns a node's metrics in Prometheus's text format.
func (c *Client) Metrics(ctx context.Context, node string) ([]byte, error) {
	return c.fromNode(ctx, node, rpc.MetricsPath)
}

// Health returns nil if a node can do its job, and otherwise why not.
func (c *Client) Health(ctx context.Context, node string) error {
	_, err := c.fromNode(ctx, node, rpc.HealthPath)
	return err
}

// Profile returns one of a node's Go profiles, with options as for net/http/pprof.
func (c *Client) Profile(ctx context.Context, node, kind string, options url.Values) ([]byte, error) {
	return c.fromNode(ctx, node, rpc.ProfilesPath+url.PathEscape(kind)+"?"+options.Encode())
}

func (c *Client) fromNode(ctx context.Context, node, path string) ([]byte, error) {
	if err := pki.CheckNode(node); err != nil {
		return nil, err
	}
	return c.plain(ctx, http.MethodGet, "/nodes/"+node+path, nil)
}

// plain makes a request that is no RPC, and returns the reply's body. Content, if not nil, gives that of each attempt.
func (c *Client) plain(ctx context.Context, method, path string, content func() io.Reader) (body []byte, err error) {
	err = c.exchange(ctx, method, path, content, func(reply io.ReadCloser) (err error) {
		defer reply.Close()
		body, err = io.ReadAll(reply)
		return err
	})
	return body, err
}

// exchange is plain, but gives the body of a good reply to take, which must close it.
func (c *Client) exchange(ctx context.Context, method, path string, content func() io.Reader, take func(io.ReadCloser) error) error {
	ctx = rpc.WithBegan(ctx)
	return c.retry(ctx, func() error {
		req, err := http.NewRequestWithContext(ctx, method, rpc.ControllersURL+path, nil)
		if err != nil {
			return localError{err}
		}
		if content != nil {
			req.Body = io.NopCloser(content())
		}
		res, err := c.controllers.Do(req)
		if err != nil {
			return err
		}
		if res.StatusCode == http.StatusOK {
			return take(res.Body)
		}
		defer res.Body.Close()
		body, err := io.ReadAll(res.Body)
		if err != nil {
			return err
		}
		refusal := struct {
			Code    connect.Code
			Message string
		}{connect.CodeUnknown, strings.TrimSpace(string(body))}
		_ = json.Unmarshal(body, &refusal) // A node's own refusals are plain text.
		return connect.NewWireError(refusal.Code, errors.New(refusal.Message))
	})
}
