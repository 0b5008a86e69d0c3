package front

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
)

// qualify returns the cluster's name for the actor that a caller names.
func qualify(ctx context.Context, name string) (string, error) {
	if !caller.IsTenant(ctx) {
		return name, nil
	}
	if err := spec.ValidateName(name); err != nil {
		return "", connect.NewError(connect.CodeInvalidArgument, err)
	}
	if spec.IsWarm(name) {
		return "", rpc.Errorf(connect.CodePermissionDenied, "names like %s are kept for warm templates: use stet template, or another name", name)
	}
	return spec.Qualify(caller.Tenant(ctx), name), nil
}

// A scope is the interceptor that confines a tenant: it qualifies the names in
// requests, takes the tenant off those in responses, and lets no node through either way.
type scope struct{}

func (scope) in(ctx context.Context, msg any) error {
	return eachString(msg.(proto.Message).ProtoReflect(), func(field protoreflect.FieldDescriptor, value string) (string, error) {
		switch field.Name() {
		case "name", "new_name":
			return qualify(ctx, value)
		case "node":
			return "", rpc.Errorf(connect.CodePermissionDenied, "a tenant may not name a node: leave it out")
		}
		return value, nil
	})
}

func (scope) out(msg any) {
	_ = eachString(msg.(proto.Message).ProtoReflect(), func(field protoreflect.FieldDescriptor, value string) (string, error) {
		switch field.FullName() {
		case "stet.v1.Actor.name", "stet.v1.Spec.name", "stet.v1.Record.name":
			return spec.Bare(value), nil
		case "stet.v1.Actor.node":
			return "", nil
		}
		return value, nil
	})
}

// eachString replaces every single string that is set in m, at any depth.
func eachString(m protoreflect.Message, replace func(protoreflect.FieldDescriptor, string) (string, error)) (err error) {
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.IsMap():
		case field.Message() != nil && field.IsList():
			for i := 0; i < v.List().Len() && err == nil; i++ {
				err = eachString(v.List().Get(i).Message(), replace)
			}
		case field.Message() != nil:
			err = eachString(v.Message(), replace)
		case field.Kind() == protoreflect.StringKind && !field.IsList():
			var s string
			if s, err = replace(field, v.String()); err == nil {
				m.Set(field, protoreflect.ValueOfString(s))
			}
		}
		return err == nil
	})
	return err
}

// WrapUnary implements connect.Interceptor.
func (s scope) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if !caller.IsTenant(ctx) {
			return next(ctx, req)
		}
		if err := s.in(ctx, req.Any()); err != nil {
			return nil, err
		}
		res, err := next(ctx, req)
		if err == nil {
			s.out(res.Any())
		}
		return res, orRevoked(ctx, err)
	}
}

// WrapStreamingHandler implements connect.Interceptor.
func (scope) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if caller.IsTenant(ctx) {
			conn = scopedConn{conn, ctx}
		}
		return orRevoked(ctx, next(ctx, conn))
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (scope) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type scopedConn struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (c scopedConn) Receive(msg any) error {
	if err := c.StreamingHandlerConn.Receive(msg); err != nil {
		return err
	}
	return scope{}.in(c.ctx, msg)
}

func (c scopedConn) Send(msg any) error {
	scope{}.out(msg)
	return c.StreamingHandlerConn.Send(msg)
}

// Qualify confines the names in a message that no interceptor has seen to its caller's tenant.
func Qualify(ctx context.Context, msg any) error { return scope{}.in(ctx, msg) }
