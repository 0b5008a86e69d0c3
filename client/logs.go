package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

type recordsMethod func(context.Context, *connect.Request[v1.LogsRequest]) (*connect.ServerStreamForClient[v1.Record], error)

// Logs passes an actor's output to emit. With follow it goes on, wherever the
// actor runs, until the actor exits or is removed.
func (c *Client) Logs(ctx context.Context, name string, follow bool, emit func(*v1.Record) error) error {
	return c.records(ctx, c.api.Logs, name, follow, emit)
}

// Events is like Logs, for commits, restores and refusals. An empty name means
// every actor: first the past in the order of time, then events as they come,
// with the suspensions and removals in the caller's tenant.
// Calls of emit never overlap.
func (c *Client) Events(ctx context.Context, name string, follow bool, emit func(*v1.Record) error) error {
	if name != "" {
		return c.records(ctx, c.api.Events, name, follow, emit)
	}
	ctx = inSeries(ctx)
	cursors, err := c.pastEvents(ctx, emit)
	if err != nil || !follow {
		return err
	}
	var mu sync.Mutex
	inTurn := func(r *v1.Record) error {
		mu.Lock()
		defer mu.Unlock()
		return emit(r)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.followRests(ctx, inTurn) })
	group.Go(func() error {
		followed := map[string]bool{}
		for {
			for a, err := range c.List(ctx) {
				if err != nil {
					return err
				}
				if followed[a.Id] {
					continue
				}
				followed[a.Id] = true
				group.Go(func() error {
					req := &v1.LogsRequest{Name: a.Name, Follow: true, After: cursors[a.Id]}
					return unlessGone(c.stream(ctx, c.api.Events, req, inTurn))
				})
			}
			if err := timers.Sleep(ctx, time.Second); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

// pastEvents emits the events of all actors so far, and returns each one's last cursor by ID.
func (c *Client) pastEvents(ctx context.Context, emit func(*v1.Record) error) (map[string]*v1.Cursor, error) {
	var (
		mu      sync.Mutex
		past    []*v1.Record
		cursors = map[string]*v1.Cursor{}
		group   errgroup.Group
	)
	group.SetLimit(32)
	for a, err := range c.List(ctx) {
		group.Go(func() error {
			if err != nil {
				return err
			}
			return unlessGone(c.records(ctx, c.api.Events, a.Name, false, func(r *v1.Record) error {
				mu.Lock()
				defer mu.Unlock()
				past, cursors[a.Id] = append(past, r), r.Cursor
				return nil
			}))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(past, func(a, b *v1.Record) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	for _, r := range past {
		if err := emit(r); err != nil {
			return nil, err
		}
	}
	return cursors, nil
}

func unlessGone(err error) error {
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return err
}

func (c *Client) records(ctx context.Context, method recordsMethod, name string, follow bool, emit func(*v1.Record) error) error {
	return c.stream(ctx, method, &v1.LogsRequest{Name: name, Follow: follow}, emit)
}

func (c *Client) stream(ctx context.Context, method recordsMethod, req *v1.LogsRequest, emit func(*v1.Record) error) error {
	ctx = about(rpc.WithBegan(ctx), req.Name)
	return c.retryStream(ctx, func(served *bool) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := method(ctx, connect.NewRequest(req))
		if err != nil {
			return err
		}
		defer func() { cancel(); stream.Close() }()
		for stream.Receive() {
			req.After, *served = stream.Msg().Cursor, true
			if err := emit(stream.Msg()); err != nil {
				return localError{err}
			}
		}
		return stream.Err()
	})
}
