package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/blob"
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
func (t *term) revoke(ctx context.Context, role pki.Role, name string) error {
	key, list := pki.Revocation(role, name)
	nextSecond := time.Now().Truncate(time.Second).Add(time.Second)
	if role == pki.Store {
		t.exposeStoreKey(list)
	}
	if err := t.storeRevocations(ctx, key, list); err != nil {
		return fmt.Errorf("revoke the credentials of %s: %w", name, err)
	}
	return timers.Sleep(ctx, min(time.Until(nextSecond), time.Second))
}

// exposeStoreKey adds to the revocation of a store node that the key which it has held is no proof any more.
func (t *term) exposeStoreKey(list pki.RevocationList) {
	t.look(func(time.Duration) {
		if t.sched.Version() >= 5 { // Earlier nodes show the store no certificate.
			list.Expose(t.Store.AccessKey)
		}
	})
}

// storeRevocations adds known to a stored list, and has this controller refuse all on it.
func (s *server) storeRevocations(ctx context.Context, key string, known pki.RevocationList) error {
	stored, err := s.editList(ctx, key, func(stored pki.RevocationList) bool { return stored.Merge(known) })
	if err == nil {
		s.Identity.Revoke(stored)
	}
	return err
}

// editList swaps in what edit makes of a stored list, if that reports a change, and returns it.
func (s *server) editList(ctx context.Context, key string, edit func(pki.RevocationList) bool) (stored pki.RevocationList, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	err = retry.Do(ctx, 50*time.Millisecond, time.Second, func() error {
		data, etag, err := s.store.Get(ctx, key)
		if err != nil && !errors.Is(err, blob.ErrNotFound) {
			return err
		}
		if stored, err = pki.ParseRevocations(data); err != nil {
			return retry.Stop(err)
		}
		if edit(stored) {
			if data, err = json.Marshal(stored); err != nil {
				return retry.Stop(err)
			}
			if _, err := s.store.Put(ctx, key, data, blob.Condition{Absent: etag == "", ETag: etag}); err != nil {
				return err
			}
		}
		return nil
	})
	return stored, err
}

// watchRevocations keeps up with one list, and writes back what a recovery of the store has lost of it.
func (s *server) watchRevocations(ctx context.Context, key string) {
	for ok := true; ok; ok = timers.Sleep(ctx, recheck) == nil {
		_ = s.storeRevocations(ctx, key, s.Identity.RevokedUnder(key)) // What is known stands.
	}
}

func (s *server) serveRevoked(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(s.Identity.Revoked()) // If the caller has left, it asks again.
}
