package client

import (
	"context"
	"iter"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// pageSize is how many actors are asked for at once.
const pageSize = 500

// List yields every actor in the order of their names, and stops after an error.
func (c *Client) List(ctx context.Context) iter.Seq2[*v1.Actor, error] {
	return c.ListAfter(ctx, "", 0)
}

// ListAfter is List for the actors whose names come after the given one, and for at most limit unless that is 0.
func (c *Client) ListAfter(ctx context.Context, name string, limit uint32) iter.Seq2[*v1.Actor, error] {
	return c.ListLabelled(ctx, nil, name, limit)
}

// ListLabelled is [Client.ListAfter] for the actors that have all the labels.
func (c *Client) ListLabelled(ctx context.Context, labels map[string]string, name string, limit uint32) iter.Seq2[*v1.Actor, error] {
	return func(yield func(*v1.Actor, error) bool) {
		for token, count := name, uint32(0); limit == 0 || count < limit; {
			req := &v1.ListRequest{PageToken: token, PageSize: pageSize, Labels: labels}
			if limit != 0 {
				req.PageSize = min(pageSize, limit-count)
			}
			page, err := call(ctx, c, c.api.List, req)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, a := range page.Actors {
				if count++; !yield(a, nil) {
					return
				}
			}
			if token = page.NextPageToken; token == "" {
				return
			}
		}
	}
}
