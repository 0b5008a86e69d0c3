package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/token"
)

const maxNote = 200

// A tokenService keeps and checks tenants' tokens.
type tokenService struct {
	term   *leader.Term
	tokens *token.Ring
}

// CreateToken implements the API.
func (svc tokenService) CreateToken(ctx context.Context, req *connect.Request[v1.CreateTokenRequest]) (*connect.Response[v1.CreateTokenResponse], error) {
	m := req.Msg
	m.Tenant, m.RequestId = cmp.Or(m.Tenant, spec.DefaultTenant), cmp.Or(m.RequestId, rand.Text())
	if err := spec.ValidateTenant(m.Tenant); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if len(m.Note) > maxNote {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "the note is too long: use at most %d bytes", maxNote)
	}
	// The ledger is no place for a secret, so here the token's own ID tells a repetition.
	key, err := request.Key("", m)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	made, secret, err := svc.tokens.Create(ctx, token.Token{ID: key[:16], Tenant: m.Tenant, Note: m.Note, Created: time.Now()})
	if errors.Is(err, token.ErrRefused) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	// After the sync, any later leader reads the tokens as they are now.
	return connect.NewResponse(&v1.CreateTokenResponse{Token: tokenOf(made), Secret: secret}), cmp.Or(err, svc.term.Sync(ctx))
}

// ListTokens implements the API.
func (svc tokenService) ListTokens(ctx context.Context, req *connect.Request[v1.ListTokensRequest]) (*connect.Response[v1.ListTokensResponse], error) {
	read, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	tokens, err := svc.tokens.List(read)
	// Only a leader changes them, so while it leads it knows them without the store. A recovery of the store relies on that.
	if known, ok := svc.tokens.Known(); err != nil && ok && !svc.term.Misled() {
		tokens, err = known, svc.term.Sync(ctx)
	}
	res := &v1.ListTokensResponse{}
	for _, each := range tokens {
		if req.Msg.Tenant == "" || req.Msg.Tenant == each.Tenant {
			res.Tokens = append(res.Tokens, tokenOf(each))
		}
	}
	return connect.NewResponse(res), err
}

// readAhead reads the tokens as soon as the store answers. A recovery revokes those that the leader has not read.
func (svc tokenService) readAhead() {
	_ = retry.Do(svc.term.Context(), again, time.Second, func() error { // It fails only with the term.
		ctx, cancel := context.WithTimeout(svc.term.Context(), storeTimeout)
		defer cancel()
		_, err := svc.tokens.List(ctx)
		return err
	})
}

// RevokeToken implements the API.
func (svc tokenService) RevokeToken(ctx context.Context, req *connect.Request[v1.RevokeTokenRequest]) (*connect.Response[v1.RevokeTokenResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	err := svc.tokens.Revoke(ctx, req.Msg.Id)
	if errors.Is(err, token.ErrUnknown) {
		return nil, rpc.Errorf(connect.CodeNotFound, "no token has that ID: stet token ls shows those there are")
	}
	return connect.NewResponse(&v1.RevokeTokenResponse{}), cmp.Or(err, svc.term.Sync(ctx))
}

// Authenticate implements the API.
func (svc tokenService) Authenticate(ctx context.Context, req *connect.Request[v1.AuthenticateRequest]) (*connect.Response[v1.AuthenticateResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	find, by := svc.tokens.Find, req.Msg.Secret
	if req.Msg.TokenId != "" {
		find, by = svc.tokens.Get, req.Msg.TokenId
	}
	var t token.Token
	var err error
	if svc.term.Misled() {
		_, err = svc.tokens.List(ctx)
	}
	if err == nil {
		t, err = find(ctx, by)
	}
	if errors.Is(err, token.ErrUnknown) {
		// A leader that has been replaced would not know of a new token.
		err = cmp.Or(svc.term.Sync(ctx), rpc.Errorf(connect.CodeUnauthenticated, "the token is unknown or revoked: get one from stet token create"))
	} else if err != nil {
		err = rpc.Errorf(connect.CodeUnavailable, "tokens cannot be checked while the store is away: try again")
	}
	res := &v1.AuthenticateResponse{Tenant: t.Tenant, TokenId: t.ID}
	svc.term.Read(func(s leader.State) { res.ClusterVersion = uint32(s.Version()) })
	return connect.NewResponse(res), err
}

func tokenOf(t token.Token) *v1.Token {
	return &v1.Token{Id: t.ID, Tenant: t.Tenant, Note: t.Note, Created: timestamppb.New(t.Created)}
}
