package service

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/store"
)

// RemoveNode implements the API.
func (svc nodeService) RemoveNode(ctx context.Context, req *connect.Request[v1.RemoveNodeRequest]) (*connect.Response[v1.RemoveNodeResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.RemoveNodeResponse, error) {
		return &v1.RemoveNodeResponse{}, svc.removeNode(ctx, try, req.Msg.Name)
	})
}

// awaitMembers returns once a new leader no longer takes every controller and gateway for down.
func (svc nodeService) awaitMembers(ctx context.Context) error {
	return timers.Sleep(ctx, leader.Present-time.Since(svc.term.Began()))
}

func (svc nodeService) removeNode(ctx context.Context, try *request.Attempt, name string) error {
	if err := svc.awaitMembers(ctx); err != nil {
		return err
	}
	n, err := svc.node(ctx, name)
	if err == nil {
		err = try.Mark(ctx, ledger.Mark{Role: n.Role})
	} else if try.Earlier != nil && connect.CodeOf(err) == connect.CodeNotFound {
		return svc.revoke(ctx, pki.Role(try.Earlier.Role), name)
	}
	role := pki.Role(n.GetRole())
	switch {
	case err != nil:
	case role == pki.Store:
		err = svc.removeStore(ctx, n.Name)
	case n.State != "down":
		err = rpc.Errorf(connect.CodeFailedPrecondition, "%s is %s: stop it, a worker after a drain, and remove it once it is down. If it cannot be stopped, use 'stet revoke %s %[1]s'", n.Name, n.State, role)
	case role == pki.Worker:
		svc.term.Update(func(tx leader.Tx) {
			if !tx.Forget(n.Name) {
				err = rpc.Errorf(connect.CodeUnavailable, "the lease of %s has not ended yet: try again", n.Name)
			}
		})
	default:
		err = svc.term.Members.Remove(ctx, n.Name, role)
	}
	if err = cmp.Or(err, svc.term.Sync(ctx)); err != nil {
		return err
	}
	if err := svc.revoke(ctx, role, name); err != nil {
		return rpc.Errorf(connect.CodeUnavailable, "%s is removed, but needs 'stet revoke %s %[1]s': %[3]w", name, role, err)
	}
	return nil
}

// removeStore returns once a store node, dead or alive, has no replica left.
func (svc nodeService) removeStore(ctx context.Context, name string) error {
	admin := store.NewAdmin(svc.config.Identity.ClientTLS(pki.Store))
	defer admin.Close()
	for asked := (time.Time{}); ; {
		state, witness := storeState(svc.storeNodes(ctx), name)
		switch {
		case state == store.Left:
			return nil
		case asked.IsZero() && witness == "":
			return rpc.Errorf(connect.CodeFailedPrecondition, "no other store node is ready: mend the store before you remove %s", name)
		case asked.IsZero():
			if err := svc.noteRemoval(ctx, name); err != nil {
				return err
			}
			if err := admin.Remove(ctx, witness, name); err != nil {
				return connect.NewError(connect.CodeFailedPrecondition, err)
			}
			asked = time.Now()
		case state == store.Ready && witness != "" && time.Since(asked) > leader.Present: // It has joined again, with an empty directory.
			if err := admin.Remove(ctx, witness, name); err != nil {
				slog.Warn("cannot remove a store node that has joined again", "node", name, "error", err)
			}
			asked = time.Now()
		}
		if err := timers.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}

// storeState returns the state of a store node, which is Left if the others no longer know it, and the address of another that is sound, if any.
func storeState(nodes []node, name string) (state store.State, witness string) {
	if i := slices.IndexFunc(nodes, func(n node) bool { return n.Name != name && n.sound }); i >= 0 {
		state, witness = store.Left, nodes[i].private
	}
	if i := slices.IndexFunc(nodes, func(n node) bool { return n.Name == name }); i >= 0 {
		state = store.State(nodes[i].State)
	}
	return state, witness
}

// removalsKey lists in the store what is to be revoked once each store node has left. The store goes on with a removal
// that has lost its caller or its leader.
const removalsKey = "access/removals"

// idleRemoval spaces the looks at a node on that list which is not leaving, as after a refusal.
const idleRemoval = 15 * time.Second

// noteRemoval has what has been issued to a store node until now revoked, once that has left the store.
func (svc nodeService) noteRemoval(ctx context.Context, name string) error {
	defer chans.Signal(svc.removalsChanged) // A write that has failed may have landed.
	_, list := pki.Revocation(pki.Store, name)
	if _, err := svc.config.Revocations.Edit(ctx, removalsKey, func(all pki.RevocationList) bool { return all.Merge(list) }); err != nil {
		return fmt.Errorf("record the removal of %s: %w", name, err)
	}
	return nil
}

// revokeRemoved carries out the revocations under removalsKey until the term ends.
func (svc nodeService) revokeRemoved() {
	if svc.term.Warm(svc.term.Context()) != nil { // By then the workers have told the cluster's version.
		return
	}
	for svc.term.Context().Err() == nil {
		var later <-chan time.Time
		pending, err := svc.config.Revocations.Edit(svc.term.Context(), removalsKey, func(pki.RevocationList) bool { return false })
		if err != nil {
			later = time.After(time.Second)
		}
		rest := idleRemoval
		for holder, until := range pending {
			name, nodes := strings.TrimPrefix(holder, string(pki.Store)+"/"), svc.storeNodes(svc.term.Context())
			state, _ := storeState(nodes, name)
			// A successor may have taken the name before any leader saw it free.
			if slices.ContainsFunc(nodes, func(n node) bool { return n.Name == name && n.State == string(store.Ready) && n.issued > until }) {
				state = store.Left
			}
			if state != store.Ready {
				rest = time.Second
			}
			later = time.After(rest)
			list := pki.RevocationList{holder: until}
			list.Expose(svc.config.AccessKey)
			if state == store.Left && svc.config.Revocations.Add(svc.term.Context(), pki.RevokedOthersKey, list) == nil {
				_, _ = svc.config.Revocations.Edit(svc.term.Context(), removalsKey, func(all pki.RevocationList) bool { // Otherwise it is revoked again.
					done := all[holder] == until
					delete(all, holder)
					return done
				})
			}
		}
		select {
		case <-later:
		case <-svc.removalsChanged:
			_ = timers.Sleep(svc.term.Context(), time.Second) // The store has yet to be asked.
		case <-svc.term.Context().Done():
		}
	}
}

// ScrubNode implements the API.
func (svc nodeService) ScrubNode(ctx context.Context, req *connect.Request[v1.ScrubNodeRequest]) (*connect.Response[v1.ScrubNodeResponse], error) {
	n, err := svc.node(ctx, req.Msg.Name)
	if err != nil {
		return nil, err
	}
	if n.Role != string(pki.Store) {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "%s is a %s: name a store node", n.Name, n.Role)
	}
	admin := store.NewAdmin(svc.config.Identity.ClientTLS(pki.Store))
	defer admin.Close()
	damaged, err := admin.Scrub(ctx, n.private)
	if err != nil {
		return nil, silent(n, err)
	}
	return connect.NewResponse(&v1.ScrubNodeResponse{Damaged: uint64(damaged)}), nil
}
