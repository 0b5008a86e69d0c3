package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// Rollback implements the API.
func (svc lifecycleService) Rollback(ctx context.Context, req *connect.Request[v1.RollbackRequest]) (*connect.Response[v1.RollbackResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.RollbackResponse, error) {
		a, err := svc.rollback(ctx, try, req.Msg)
		if err == nil && req.Msg.Force {
			svc.releaseIfOverQuota(ctx, a.Id, spec.Tenant(req.Msg.Name))
		} else if connect.CodeOf(err) == connect.CodeDeadlineExceeded && svc.awaitsSave(ctx, req.Msg.Name) {
			err = rpc.Errorf(connect.CodeDeadlineExceeded, "%s; it is rolled back once its present state is saved, or at once if you force the rollback", rpc.Message(err))
		}
		return &v1.RollbackResponse{Actor: a}, err
	})
}

// awaitsSave reports whether an actor has a rollback that waits for its instance to be saved.
func (svc lifecycleService) awaitsSave(ctx context.Context, name string) bool {
	v, err := svc.term.Lookup(ctx, name)
	return err == nil && v.Rollback != 0 && v.Restart == nil && v.IfSaved && v.State == placement.StateRunning
}

func (svc lifecycleService) rollback(ctx context.Context, try *request.Attempt, req *v1.RollbackRequest) (*v1.Actor, error) {
	name, generation := req.Name, req.Generation
	if try.Earlier != nil {
		return svc.endRollback(ctx, try)
	}
	wish := try.Number()
	h, err := svc.term.Heads.Named(ctx, name)
	if _, granted := h.Wish(wish); granted { // The call's mark was lost with the index.
		try.Earlier = &ledger.Mark{Actor: h.ID}
		return svc.endRollback(ctx, try)
	}
	if err == nil {
		err = cmp.Or(checkKept(name, h, generation), checkAlive(svc.term, h.ID), checkGenerationFits(ctx, svc.repo, h, generation, h.Spec.Memory))
	}
	if err == nil && !req.Force {
		err = svc.checkRoomToKeep(ctx, name)
	}
	if err != nil {
		return nil, err
	}
	// Stopping the actor commits once more, which would retire old generations.
	prepare, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	id := h.ID
	h, target, err := svc.repo.Heads.PrepareRollback(prepare, id, generation)
	if err != nil {
		return nil, blameGeneration(ctx, svc.term, id, name, generation, err)
	}
	if req.Force { // It would otherwise wait behind an earlier one that cannot save.
		svc.term.Update(func(tx leader.Tx) { tx.ForceRollback(id) })
	}
	return svc.change(ctx, h.ID, try, func(tx leader.Tx, v placement.View) (*placement.Request, error) {
		if tx.Halted() {
			return nil, errHalted
		}
		tx.Note(v.ID, feed.Rollback, caller.Name(ctx))
		try.MarkLocked(ledger.Mark{Actor: v.ID, Generation: h.Generation, Manifest: fmt.Sprint(target.Manifest)})
		return tx.Rollback(v.ID, generation, wish, req.Force), nil
	})
}

// checkRoomToKeep refuses a rollback whose tenant may keep nothing more in the store.
func (svc lifecycleService) checkRoomToKeep(ctx context.Context, name string) error {
	room, err := svc.quotas.roomOf(ctx, spec.Tenant(name))
	if err == nil && room < 0 {
		return rpc.Errorf(connect.CodeResourceExhausted, "the present state of %s cannot be kept, as its tenant is beyond the quota for stored data: remove something, or force the rollback", name)
	}
	return err
}

// releaseIfOverQuota lets a forced rollback take a tenant back below its quota, against which the states that rollbacks leave count.
func (svc lifecycleService) releaseIfOverQuota(ctx context.Context, id, tenant string) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	room, err := svc.quotas.roomOf(ctx, tenant)
	if err == nil && room < 0 {
		err = svc.repo.Heads.ReleaseLeft(ctx, id)
	}
	if err != nil { // The rollback stands.
		slog.Warn("cannot compare what a rollback has left with its tenant's quota", "actor", id, "error", err)
	}
}

// endRollback waits for the rollback that an earlier attempt began. Only the head still tells how it went.
func (svc lifecycleService) endRollback(ctx context.Context, try *request.Attempt) (*v1.Actor, error) {
	id, err := subject(ctx, svc.term, try, "")
	if err != nil {
		return nil, err
	}
	a, err := svc.change(ctx, id, try, func(leader.Tx, placement.View) (*placement.Request, error) { return nil, nil })
	if err != nil {
		return nil, err
	}
	h, err := svc.term.Heads.Get(ctx, a.Id)
	if _, granted := h.Wish(try.Number()); err == nil && !granted && !slices.ContainsFunc(h.Kept, func(k heads.Kept) bool {
		return k.Generation > try.Earlier.Generation && fmt.Sprint(k.Manifest) == try.Earlier.Manifest
	}) {
		err = rpc.Errorf(connect.CodeAborted, "the rollback of %s failed, or is too long ago to tell: see its events", a.Name)
	}
	return a, err
}

// blameGeneration gives a code to a failure to use one of an actor's generations, or with 0 its newest, if that is damaged or gone.
func blameGeneration(ctx context.Context, t *leader.Term, id, name string, generation uint64, cause error) error {
	if !packstore.Lost(cause) && !errors.Is(cause, heads.ErrNotFound) {
		return cause
	}
	h, err := t.Heads.Get(ctx, id) // One that was retired and collected meanwhile is not damaged.
	if errors.Is(err, heads.ErrNotFound) {
		return rpc.Errorf(connect.CodeFailedPrecondition, "%s is no longer in the store (%w)", name, cause)
	} else if err != nil {
		return err
	}
	generation = cmp.Or(generation, h.Generation)
	if err := checkKept(name, h, generation); err != nil {
		return err
	}
	if !packstore.Lost(cause) {
		return rpc.Errorf(connect.CodeAborted, "%w: try again", cause)
	}
	return rpc.Errorf(connect.CodeFailedPrecondition, "generation %d of %s is damaged: choose one that stet fsck does not name (%w)", generation, name, cause)
}

func checkKept(name string, h heads.Head, generation uint64) error {
	if !slices.ContainsFunc(h.Kept, func(k heads.Kept) bool { return k.Generation == generation && !k.Final }) {
		return rpc.Errorf(connect.CodeNotFound, "%s keeps no generation %d: stet history shows those that it keeps", name, generation)
	}
	return nil
}
