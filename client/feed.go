package client

import (
	"context"
	"iter"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

func (c *Client) readFeed(ctx context.Context, req *v1.ReadFeedRequest) (*v1.ReadFeedResponse, error) {
	return call(ctx, c, stetv1connect.NewFeedServiceClient(c.controllers, rpc.ControllersURL).ReadFeed, req)
}

// Feed yields a tenant's records after a cursor, or after 0 all that are kept, and stops after an error.
// An empty tenant is the caller's own. With follow it waits for more until ctx ends.
func (c *Client) Feed(ctx context.Context, tenant string, after uint64, follow bool) iter.Seq2[*v1.FeedRecord, error] {
	return func(yield func(*v1.FeedRecord, error) bool) {
		ctx := inSeries(ctx)
		for after, more := after, true; more; {
			page, err := c.readFeed(ctx, &v1.ReadFeedRequest{Tenant: tenant, After: after, Wait: follow})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, r := range page.Records {
				if !yield(r, nil) {
					return
				}
			}
			after, more = page.Cursor, follow || len(page.Records) > 0
		}
	}
}

// followRests emits, from now on, the events that no instance is there to log. It waits out a cluster that
// has no feed or no store, as the other events need neither.
func (c *Client) followRests(ctx context.Context, emit func(*v1.Record) error) error {
	for req := (&v1.ReadFeedRequest{ToEnd: true}); ; {
		page, err := c.readFeed(ctx, req)
		if err == nil {
			req = &v1.ReadFeedRequest{After: page.Cursor, Wait: true}
		} else if req.ToEnd = req.ToEnd || connect.CodeOf(err) == connect.CodeOutOfRange; timers.Sleep(ctx, time.Second) != nil {
			return ctx.Err()
		}
		for _, r := range page.GetRecords() {
			if r.Kind != "suspended" && r.Kind != "removed" {
				continue
			}
			if err := emit(&v1.Record{Name: r.Name, Time: r.Time, Stream: r.Kind, Data: []byte(strings.TrimSpace(r.Cause + " by " + r.By))}); err != nil {
				return err
			}
		}
	}
}
