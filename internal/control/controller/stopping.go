package controller

import (
	"context"
	"errors"

	"connectrpc.com/connect"
)

// throughStops makes a worker's "canceled" a failure in passing, unless the call was cancelled here.
// A worker of an earlier release answers that as it stops, which it must do to be upgraded in place.
var throughStops = connect.WithInterceptors(stops{})

type stops struct{}

func unlessStopping(ctx context.Context, err error) error {
	if ctx.Err() == nil && connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeCanceled {
		return connect.NewError(connect.CodeUnavailable, errors.New("the worker is stopping"))
	}
	return err
}

func (stops) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		return res, unlessStopping(ctx, err)
	}
}

func (stops) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return stoppingConn{next(ctx, spec), ctx}
	}
}

func (stops) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

type stoppingConn struct {
	connect.StreamingClientConn
	ctx context.Context
}

func (c stoppingConn) Receive(msg any) error {
	return unlessStopping(c.ctx, c.StreamingClientConn.Receive(msg))
}
