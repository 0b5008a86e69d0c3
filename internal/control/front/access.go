package front

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/request"
)

// tenantCalls lists all that a token may call. Their handlers see names only
// after [scope] has qualified them, and so cannot reach another tenant's actor.
var tenantCalls = []string{
	api.StetServiceRunProcedure, api.StetServiceRunArchiveProcedure, api.StetServiceListProcedure,
	api.StetServiceInspectProcedure, api.StetServiceCheckpointProcedure, api.StetServiceExecProcedure,
	api.StetServiceLogsProcedure, api.StetServiceEventsProcedure, api.StetServiceRemoveProcedure,
	api.StetServiceSuspendProcedure, api.StetServiceResumeProcedure, api.StetServiceForkProcedure,
	api.StetServiceExportProcedure, api.StetServiceImportProcedure,
	api.StetServiceRollbackProcedure, api.StetServiceRestartProcedure, api.StetServiceHistoryProcedure, api.StetServiceCheckProcedure,
	api.StetServiceUpdateProcedure, api.QuotaServiceListQuotasProcedure, api.FeedServiceReadFeedProcedure,

	api.CommandServiceStartCommandProcedure, api.CommandServiceRunCommandProcedure, api.CommandServiceAttachCommandProcedure,
	api.CommandServiceWaitCommandProcedure, api.CommandServiceListCommandsProcedure, api.CommandServiceWriteCommandProcedure,
	api.CommandServiceSignalCommandProcedure, api.CommandServiceRemoveCommandProcedure, api.CommandServiceHoldCommandProcedure,

	api.FileServiceStatFileProcedure, api.FileServiceListFilesProcedure, api.FileServiceMakeDirectoryProcedure,
	api.FileServiceRenameFileProcedure, api.FileServiceRemoveFileProcedure, rpc.ContentPath,

	// These name no actor, and keep to the images of [caller.Tenant].
	api.ImageServicePullImageProcedure, api.ImageServiceImportImageProcedure, api.ImageServiceGetImageProcedure,
	api.ImageServiceListImagesProcedure, api.ImageServiceRemoveImageProcedure,

	// So do these, to its templates and builds.
	api.TemplateServiceUploadBuildFilesProcedure, api.TemplateServiceGetBuildFilesProcedure, api.TemplateServiceStartBuildProcedure,
	api.TemplateServiceReserveBuildProcedure, api.TemplateServiceGetBuildProcedure, api.TemplateServiceCancelBuildProcedure,
	api.TemplateServicePruneBuildCacheProcedure, api.TemplateServiceGetTemplateProcedure, api.TemplateServiceListTemplatesProcedure,
	api.TemplateServiceTagTemplateProcedure, api.TemplateServiceRemoveTemplateProcedure,

	// And these, to its secrets.
	api.SecretServiceSetSecretProcedure, api.SecretServiceGetSecretProcedure, api.SecretServiceListSecretsProcedure, api.SecretServiceRemoveSecretProcedure,
}

// callerHeader carries the role and node of a call that a controller passes on, and tokenHeader its token's ID.
const callerHeader, tokenHeader = "Stet-Caller", "Stet-Caller-Token"

// voucherKey holds the leader that knew a call's token. The call goes to no other.
type voucherKey struct{}

// identify finds out who calls, by token or else by certificate, before h serves them.
func (s *Link) identify(h http.Handler, tenants *crowd) http.Handler {
	tokens := &tokensInUse{check: func(ctx context.Context, authorization string) error {
		_, _, err := s.authenticate(ctx, authorization)
		return err
	}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancelCause(r.Context())
		defer cancel(nil)
		var c caller.ID
		c.Role, c.Node = pki.Peer(r.TLS)
		passed, authorization := r.Header.Get(callerHeader), r.Header.Get("Authorization")
		r.Header.Del("Authorization")
		if c.Role != pki.Controller {
			r.Header.Del(request.BeganHeader)
			r.Header.Del(callerHeader)
		}
		switch scheme, _, _ := strings.Cut(authorization, " "); {
		case c.Role == pki.Controller && passed != "":
			role, node, _ := strings.Cut(passed, " ")
			c = caller.ID{Role: pki.Role(role), Node: node, Token: r.Header.Get(tokenHeader)}
		case strings.EqualFold(scheme, "Bearer"), c.Role == pki.Controller && scheme == rpc.TokenIDScheme:
			holder, voucher, err := s.authenticate(ctx, authorization)
			if err != nil {
				rpc.Refuse(w, r, err)
				return
			}
			c, ctx = holder, context.WithValue(ctx, voucherKey{}, voucher)
			token, done := tokens.use(authorization, cancel)
			defer done()
			call := &vouchedCall{ResponseWriter: w, ReadCloser: r.Body, token: token}
			if w, r = call, r.WithContext(ctx); r.ContentLength != 0 {
				r.Body = call
			}
		case c.Role == "":
			rpc.Refuse(w, r, rpc.Errorf(connect.CodeUnauthenticated, "no credentials: send a token as Authorization: Bearer SECRET, or show a certificate"))
			return
		}
		if c.Role == caller.TenantRole && !slices.Contains(tenantCalls, r.URL.Path) {
			rpc.Refuse(w, r, rpc.Errorf(connect.CodePermissionDenied, "a tenant's token may not call %.80q: use an admin bundle", r.URL.Path))
			return
		}
		if r = r.WithContext(caller.With(ctx, c)); ctx.Value(voucherKey{}) != nil {
			tenants.serve(w, r, c.Node, h)
		} else { // A tenant's call that is passed on has been counted where it arrived.
			h.ServeHTTP(w, r)
		}
	})
}

// only refuses the callers who have none of the roles. A controller has all, and
// a tenant stands in for an admin in the calls that [Link.identify] lets through.
func only(h http.Handler, roles ...pki.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if role := caller.Of(r.Context()).Role; role != caller.TenantRole && role != pki.Controller && !slices.Contains(roles, role) {
			rpc.Refuse(w, r, rpc.Errorf(connect.CodePermissionDenied, "a certificate of role %q may not call %s: use one of role %s", role, r.URL.Path, roles[0]))
			return
		}
		h.ServeHTTP(w, r)
	})
}

// authenticate asks the leader whose token an Authorization header gives.
func (s *Link) authenticate(ctx context.Context, authorization string) (_ caller.ID, voucher *knownLeader, _ error) {
	scheme, secret, _ := strings.Cut(authorization, " ")
	if len(secret) > 256 || strings.ToValidUTF8(secret, "") != secret {
		secret = ""
	}
	req := &v1.AuthenticateRequest{Secret: secret}
	if scheme == rpc.TokenIDScheme {
		req = &v1.AuthenticateRequest{TokenId: secret}
	}
	res, l, err := ask(ctx, s, api.ControlServiceClient.Authenticate, req)
	return caller.ID{Role: caller.TenantRole, Node: res.GetTenant(), Token: res.GetTokenId()}, l, err
}

// orRevoked replaces the failure of a call that has outlasted its credentials, or its tenant's share, with that cause.
func orRevoked(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && (connect.CodeOf(cause) == connect.CodeUnauthenticated || errors.Is(cause, errTooHeavy) || errors.Is(cause, errUnconfirmed)) {
		return cause
	}
	return err
}
