package service

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
)

// Revoke implements the API.
func (svc nodeService) Revoke(ctx context.Context, req *connect.Request[v1.RevokeRequest]) (*connect.Response[v1.RevokeResponse], error) {
	role, name := pki.Role(req.Msg.Role), req.Msg.Name
	if !slices.Contains(pki.Roles, role) {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "unknown role %.80q: use one of %v", role, pki.Roles)
	}
	if err := pki.CheckNode(name); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return once(ctx, svc.term, req.Msg, func(*request.Attempt) (*v1.RevokeResponse, error) {
		if role.IsNode() {
			if n, err := svc.node(ctx, name); err == nil && n.Role == string(role) {
				return nil, rpc.Errorf(connect.CodeFailedPrecondition, "%s is a node of the cluster: use stet node rm, which also revokes it", name)
			} else if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
				return nil, err
			}
		}
		return &v1.RevokeResponse{}, svc.revoke(ctx, role, name)
	})
}

// revoke ends all that has been issued to a holder. What is issued after it has returned is valid.
func (svc nodeService) revoke(ctx context.Context, role pki.Role, name string) error {
	key, list := pki.Revocation(role, name)
	nextSecond := time.Now().Truncate(time.Second).Add(time.Second)
	if role == pki.Store {
		svc.exposeStoreKey(list)
	}
	if err := svc.config.Revocations.Add(ctx, key, list); err != nil {
		return fmt.Errorf("revoke the credentials of %s: %w", name, err)
	}
	return timers.Sleep(ctx, min(time.Until(nextSecond), time.Second))
}

// exposeStoreKey adds to the revocation of a store node that the key which it has held is no proof any more.
func (svc nodeService) exposeStoreKey(list pki.RevocationList) {
	svc.term.Read(func(s leader.State) {
		if s.Version() >= 5 { // Earlier nodes show the store no certificate.
			list.Expose(svc.config.AccessKey)
		}
	})
}
