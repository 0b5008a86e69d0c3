package service

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
)

// once is [request.Once] for the caller's tenant.
func once[T any, Res interface {
	*T
	proto.Message
}](ctx context.Context, t *leader.Term, req request.Message, serve func(*request.Attempt) (Res, error)) (*connect.Response[T], error) {
	return request.Once(ctx, t.Requests, caller.Tenant(ctx), req, serve)
}

// subject returns the ID of the actor that a call is about, which after a mark is not whichever has the name now.
func subject(ctx context.Context, t *leader.Term, try *request.Attempt, name string) (string, error) {
	if try.Earlier != nil {
		return try.Earlier.Actor, t.Informed(ctx)
	}
	v, err := t.Lookup(ctx, name)
	return v.ID, err
}
