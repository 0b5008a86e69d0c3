package controller

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/request"
)

// tenantCalls lists all that a token may call. Their handlers see names only
// after [scope] has qualified them, and so cannot reach another tenant's actor.
var tenantCalls = []string{
	api.StetServiceRunProcedure, api.StetServiceRunArchiveProcedure, api.StetServiceListProcedure,
	api.StetServiceInspectProcedure, api.StetServiceCheckpointProcedure, api.StetServiceExecProcedure,
	api.StetServiceLogsProcedure, api.StetServiceEventsProcedure, api.StetServiceRemoveProcedure,
	api.StetServiceSuspendProcedure, api.StetServiceResumeProcedure, api.StetServiceForkProcedure,
	api.StetServiceRollbackProcedure, api.StetServiceHistoryProcedure, api.StetServiceCheckProcedure,
	api.StetServiceUpdateProcedure, api.QuotaServiceListQuotasProcedure,

	api.CommandServiceStartCommandProcedure, api.CommandServiceRunCommandProcedure, api.CommandServiceAttachCommandProcedure,
	api.CommandServiceWaitCommandProcedure, api.CommandServiceListCommandsProcedure, api.CommandServiceWriteCommandProcedure,
	api.CommandServiceSignalCommandProcedure, api.CommandServiceRemoveCommandProcedure, api.CommandServiceHoldCommandProcedure,

	api.FileServiceStatFileProcedure, api.FileServiceListFilesProcedure, api.FileServiceMakeDirectoryProcedure,
	api.FileServiceRenameFileProcedure, api.FileServiceRemoveFileProcedure, rpc.ContentPath,

	// These name no actor, and keep to the images of [tenantOf].
	api.ImageServicePullImageProcedure, api.ImageServiceImportImageProcedure, api.ImageServiceGetImageProcedure,
	api.ImageServiceListImagesProcedure, api.ImageServiceRemoveImageProcedure,
}

const (
	// callerHeader carries the role and node of a call that a controller passes on.
	callerHeader = "Stet-Caller"
	// tenantRole is the role of a token's holder, whose node is the tenant. No certificate has it.
	tenantRole pki.Role = "tenant"
)

type caller struct {
	role pki.Role
	node string
}

type (
	callerKey struct{}
	// voucherKey holds the leader that knew a call's token. One of an older version would take the call for an admin's.
	voucherKey struct{}
)

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// tenantOf returns the tenant for which a call acts. That of a certificate is the default, "".
func tenantOf(ctx context.Context) string {
	if c := callerOf(ctx); c.role == tenantRole && c.node != spec.DefaultTenant {
		return c.node
	}
	return ""
}

// identify finds out who calls, by token or else by certificate, before h serves them.
func (s *server) identify(h http.Handler) http.Handler {
	tenants := crowdFor(fair.Memory())
	tokens := &tokensInUse{check: func(ctx context.Context, secret string) error {
		_, _, err := s.authenticate(ctx, secret)
		return err
	}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancelCause(r.Context())
		defer cancel(nil)
		var c caller
		c.role, c.node = pki.Peer(r.TLS)
		passed, authorization := r.Header.Get(callerHeader), r.Header.Get("Authorization")
		r.Header.Del("Authorization")
		if c.role != pki.Controller {
			r.Header.Del(request.BeganHeader)
			r.Header.Del(callerHeader)
		}
		switch scheme, secret, _ := strings.Cut(authorization, " "); {
		case c.role == pki.Controller && passed != "":
			role, node, _ := strings.Cut(passed, " ")
			c = caller{pki.Role(role), node}
		case strings.EqualFold(scheme, "Bearer"):
			tenant, voucher, err := s.authenticate(ctx, secret)
			if err != nil {
				rpc.Refuse(w, r, err)
				return
			}
			c, ctx = caller{tenantRole, tenant}, context.WithValue(ctx, voucherKey{}, voucher)
			defer tokens.use(secret, cancel)()
		case c.role == "":
			rpc.Refuse(w, r, rpc.Errorf(connect.CodeUnauthenticated, "no credentials: send a token as Authorization: Bearer SECRET, or show a certificate"))
			return
		}
		if c.role == tenantRole && !slices.Contains(tenantCalls, r.URL.Path) {
			rpc.Refuse(w, r, rpc.Errorf(connect.CodePermissionDenied, "a tenant's token may not call %.80q: use an admin bundle", r.URL.Path))
			return
		}
		if r = r.WithContext(context.WithValue(ctx, callerKey{}, c)); ctx.Value(voucherKey{}) != nil {
			tenants.serve(w, r, c.node, h)
		} else { // A tenant's call that is passed on has been counted where it arrived.
			h.ServeHTTP(w, r)
		}
	})
}

// only refuses the callers who have none of the roles. A controller has all, and
// a tenant stands in for an admin in the calls that [server.identify] lets through.
func only(h http.Handler, roles ...pki.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if role := callerOf(r.Context()).role; role != tenantRole && role != pki.Controller && !slices.Contains(roles, role) {
			rpc.Refuse(w, r, rpc.Errorf(connect.CodePermissionDenied, "a certificate of role %q may not call %s: use one of role %s", role, r.URL.Path, roles[0]))
			return
		}
		h.ServeHTTP(w, r)
	})
}

// authenticate asks the leader whose token a secret is.
func (s *server) authenticate(ctx context.Context, secret string) (tenant string, voucher *leader, _ error) {
	if len(secret) > 256 || strings.ToValidUTF8(secret, "") != secret {
		secret = ""
	}
	res, l, err := ask(ctx, s, api.ControlServiceClient.Authenticate, &v1.AuthenticateRequest{Secret: secret})
	return res.GetTenant(), l, err
}

// orRevoked replaces the failure of a call that has outlasted its credentials, or its tenant's share, with that cause.
func orRevoked(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && (connect.CodeOf(cause) == connect.CodeUnauthenticated || errors.Is(cause, errTooHeavy)) {
		return cause
	}
	return err
}

// qualify returns the cluster's name for the actor that a caller names.
func qualify(ctx context.Context, name string) (string, error) {
	if callerOf(ctx).role != tenantRole {
		return name, nil
	}
	if err := spec.ValidateName(name); err != nil {
		return "", connect.NewError(connect.CodeInvalidArgument, err)
	}
	return spec.Qualify(tenantOf(ctx), name), nil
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
		if callerOf(ctx).role != tenantRole {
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
		if callerOf(ctx).role == tenantRole {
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
