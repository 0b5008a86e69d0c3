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
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/store"
)

// Revoke implements the API.
func (svc nodeService) Revoke(ctx context.Context, req *connect.Request[v1.RevokeRequest]) (*connect.Response[v1.RevokeResponse], error) {
	role, name := pki.Role(req.Msg.Role), req.Msg.Name
	if roles := append(slices.Clip(pki.Roles), pki.Group); !slices.Contains(roles, role) {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "unknown role %.80q: use one of %v", role, roles)
	}
	if err := pki.CheckNode(name); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return once(ctx, svc.term, req.Msg, func(*request.Attempt) (*v1.RevokeResponse, error) {
		if role == pki.Controller || role == pki.Store { // Each check of a quorum must see the last revocation.
			end, err := svc.revoking.Lock(ctx, string(role))
			if err != nil {
				return nil, err
			}
			defer end()
		}
		var err error
		switch role {
		case pki.Controller:
			err = svc.unseatController(ctx, name)
		case pki.Store:
			err = svc.checkStoreSpares(ctx, name)
		}
		if err != nil {
			return nil, err
		}
		return &v1.RevokeResponse{}, svc.revoke(ctx, role, name)
	})
}

// unseatController takes a listed controller's vote, unless the others would be left without a quorum.
// That must come before its revocation: etcd checks only the peers that connect to it, so a revoked member could still lead.
func (svc nodeService) unseatController(ctx context.Context, name string) error {
	if n, err := svc.node(ctx, name); connect.CodeOf(err) == connect.CodeNotFound || err == nil && n.Role != string(pki.Controller) {
		return nil
	}
	if err := svc.awaitMembers(ctx); err != nil {
		return err
	}
	nodes, err := svc.indexedNodes(ctx)
	if err != nil {
		return err
	}
	var others, ready int
	var up bool
	for _, n := range nodes {
		switch {
		case n.Role != string(pki.Controller):
		case n.Name == name:
			up = n.State == "ready"
		case n.State == "ready":
			others, ready = others+1, ready+1
		default:
			others++
		}
	}
	if 2*ready <= others || up && 2*ready <= svc.config.Seats {
		return rpc.Errorf(connect.CodeFailedPrecondition, "without %s the controllers would have no quorum: start or add another first", name)
	} else if up && !svc.term.Members.Vote() {
		return rpc.Errorf(connect.CodeFailedPrecondition, "%s could still lead through your own etcd: take its access to that away first", name)
	}
	return svc.term.Members.Remove(ctx, name, pki.Controller)
}

// checkStoreSpares fails if the store might lose a quorum with a node that serves.
func (svc nodeService) checkStoreSpares(ctx context.Context, name string) error {
	nodes := svc.storeNodes(ctx)
	if !slices.ContainsFunc(nodes, func(n node) bool { return n.Name == name && n.State != "down" && n.State != string(store.Left) }) {
		return nil
	}
	for _, n := range nodes {
		if n.Name != name && !n.sound && n.State != string(store.Left) {
			return rpc.Errorf(connect.CodeFailedPrecondition, "%s is %s, so the store may need %s for a quorum: mend or remove that one first", n.Name, n.State, name)
		}
	}
	return nil
}

// revoke ends all that has been issued to a holder. What is issued after it has returned is valid.
func (svc nodeService) revoke(ctx context.Context, role pki.Role, name string) error {
	key, list := pki.Revocation(role, name)
	nextSecond := time.Now().Truncate(time.Second).Add(time.Second)
	if role == pki.Store {
		list.Expose(svc.config.AccessKey) // The key that the node has held is no proof any more.
	}
	if err := svc.config.Revocations.Add(ctx, key, list); err != nil {
		return fmt.Errorf("revoke the credentials of %s: %w", name, err)
	}
	return timers.Sleep(ctx, min(time.Until(nextSecond), time.Second))
}
