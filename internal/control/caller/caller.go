// Package caller carries who makes a call, from the front of a controller to the handler.
package caller

import (
	"context"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
)

// TenantRole is the role of a token's holder, whose node is the tenant. No certificate has it.
const TenantRole pki.Role = "tenant"

// An ID says who makes a call.
type ID struct {
	Role pki.Role
	Node string
	// Token is the ID of a tenant's.
	Token string
}

type key struct{}

// With returns the context of a call that id makes.
func With(ctx context.Context, id ID) context.Context { return context.WithValue(ctx, key{}, id) }

// Of returns who makes a call. It panics if ctx is not from [With].
func Of(ctx context.Context) ID { return ctx.Value(key{}).(ID) }

// Name says who makes a call, for the record.
func Name(ctx context.Context) string {
	c := Of(ctx)
	if c.Token != "" {
		return "token:" + c.Token
	}
	return string(c.Role) + ":" + c.Node
}

// IsTenant reports whether a call was made with a token.
func IsTenant(ctx context.Context) bool { return Of(ctx).Role == TenantRole }

// Tenant returns the tenant for which a call acts. That of a certificate is the default, "".
func Tenant(ctx context.Context) string {
	if c := Of(ctx); c.Role == TenantRole && c.Node != spec.DefaultTenant {
		return c.Node
	}
	return ""
}

// MayRenew refuses a renewal that is not of the calling worker's own lease.
func MayRenew(ctx context.Context, m *v1.RenewRequest) error {
	if c := Of(ctx); c != (ID{Role: pki.Worker, Node: m.Owner.GetNode()}) || m.Owner.GetLease() == "" || m.Address == "" {
		return rpc.Errorf(connect.CodePermissionDenied, "%s may renew only a lease of its own", c.Node)
	}
	return nil
}
