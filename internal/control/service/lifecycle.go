package service

import (
	"cmp"
	"context"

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
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A lifecycleService moves, suspends, resumes, rolls back and removes actors.
type lifecycleService struct {
	term      *leader.Term
	repo      *snapshot.Repo
	describer describeService
	losses    lossFinder
	quotas    *quotaService
}

// Remove implements the API.
func (svc lifecycleService) Remove(ctx context.Context, req *connect.Request[v1.RemoveRequest]) (*connect.Response[v1.RemoveResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.RemoveResponse, error) {
		id, err := subject(ctx, svc.term, try, req.Msg.Name)
		if err != nil {
			return nil, err
		}
		last := svc.term.Meter(ctx, id)
		svc.term.Update(func(tx leader.Tx) {
			tx.NoteEnd(id, feed.Remove, caller.Name(ctx), &last)
			try.MarkLocked(ledger.Mark{Actor: id})
			tx.Remove(id)
		})
		if err := svc.remove(ctx, id); err != nil {
			return nil, err
		}
		return &v1.RemoveResponse{}, svc.term.SyncWithStore(ctx)
	})
}

// remove returns once the actor has ended and its storage is free, or once freeing it has failed and is left for later.
func (svc lifecycleService) remove(ctx context.Context, id string) error {
	svc.term.Update(func(tx leader.Tx) { tx.Remove(id) })
	_, err := svc.term.Watch(ctx, id, func(v placement.View) (bool, error) {
		return v.State == leader.Gone || v.Phase == placement.Removed && v.Failures > 0, nil
	})
	if err != nil {
		return err
	}
	return svc.term.Sync(ctx)
}

// change makes a request of an actor, and describes the actor once it has settled after that.
func (svc lifecycleService) change(ctx context.Context, id string, try *request.Attempt, begin func(leader.Tx, placement.View) (*placement.Request, error)) (*v1.Actor, error) {
	wished := try.Earlier != nil // The index may hold a new wish for it.
	err := svc.term.Request(ctx, id, func(tx leader.Tx, v placement.View) (*placement.Request, error) {
		r, err := begin(tx, v)
		after, _ := tx.Actor(id)
		wished = wished || v.Phase != placement.Running || after.Phase != placement.Running || after.Rollback != 0
		return r, err
	})
	if err != nil {
		return nil, err
	}
	v, err := svc.term.Watch(ctx, id, func(v placement.View) (bool, error) {
		done, err := leader.Fulfilled(v)
		// A new leader knows of a suspension under way only by this phase.
		return done && (try.Earlier == nil || v.Phase != placement.Suspending), err
	})
	if err == nil && wished {
		err = svc.term.SyncWithStore(ctx)
	}
	if err != nil {
		return nil, err
	}
	return svc.describer.conclude(ctx, v)
}

// handOver is change for a request that must lose no work. Begin puts since in its mark.
func (svc lifecycleService) handOver(ctx context.Context, try *request.Attempt, name string, begin func(tx leader.Tx, v placement.View, since uint64) (*placement.Request, error)) (*v1.Actor, error) {
	id, err := subject(ctx, svc.term, try, name)
	if err != nil {
		return nil, err
	}
	since, err := svc.losses.baseline(ctx, try, id, true)
	if err != nil {
		return nil, err
	}
	if try.Earlier != nil { // A repetition may come long after the request's end.
		since.last = max(try.Earlier.Epoch, since.epoch) + 1
	}
	a, err := svc.change(ctx, id, try, func(tx leader.Tx, v placement.View) (*placement.Request, error) { return begin(tx, v, since.epoch) })
	if err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return nil, err
	}
	h, lost := svc.term.Heads.Get(ctx, id)
	if lost == nil {
		lost = since.check(ctx, h)
	}
	if err == nil && lost == nil && h.State == heads.Suspended {
		lost = svc.describer.checkSurvived(ctx, h)
	}
	if connect.CodeOf(lost) == connect.CodeAborted { // That matters more than why the request failed.
		return nil, lost
	}
	return a, cmp.Or(err, lost)
}

// Move implements the API.
func (svc lifecycleService) Move(ctx context.Context, req *connect.Request[v1.MoveRequest]) (*connect.Response[v1.MoveResponse], error) {
	node := req.Msg.Node
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.MoveResponse, error) {
		if err := svc.term.AwaitWorkers(ctx, node); err != nil {
			return nil, err
		}
		a, err := svc.handOver(ctx, try, req.Msg.Name, func(tx leader.Tx, v placement.View, since uint64) (*placement.Request, error) {
			switch {
			case try.Earlier != nil && v.Epoch > try.Earlier.Epoch:
				return nil, nil
			case v.Phase != placement.Running:
				return nil, request.AtRest(v.Spec.Name, v.State)
			case try.Earlier != nil: // The index does not hold a wish to move.
				return tx.MoveOn(v.ID, node, try.Earlier.Epoch), nil
			}
			tx.Note(v.ID, feed.Move, caller.Name(ctx))
			try.MarkLocked(ledger.Mark{Actor: v.ID, Epoch: v.Epoch, Since: since})
			return tx.Move(v.ID, node), nil
		})
		if err == nil && node != "" && a.Node != node {
			err = rpc.Errorf(connect.CodeAborted, "%s did not stay on %s, and is %s on %q: see that worker's log", a.Name, node, a.State, a.Node)
		}
		return &v1.MoveResponse{Actor: a}, err
	})
}

// Suspend implements the API.
func (svc lifecycleService) Suspend(ctx context.Context, req *connect.Request[v1.SuspendRequest]) (*connect.Response[v1.SuspendResponse], error) {
	why := spec.Paused
	if req.Msg.Keep {
		why = spec.Kept
	}
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.SuspendResponse, error) {
		a, err := svc.handOver(ctx, try, req.Msg.Name, func(tx leader.Tx, v placement.View, since uint64) (*placement.Request, error) {
			if try.Earlier != nil {
				return nil, nil
			} else if v.Phase == placement.Exited {
				return nil, request.AtRest(v.Spec.Name, v.State)
			}
			tx.Note(v.ID, feed.Suspend, caller.Name(ctx))
			try.MarkLocked(ledger.Mark{Actor: v.ID, Epoch: v.Epoch, Since: since})
			if v.Phase == placement.Suspended && v.Rest() >= why {
				return nil, nil
			}
			return tx.Suspend(v.ID, why), nil
		})
		if err == nil && try.Earlier != nil && a.State != string(placement.StateSuspended) {
			err = rpc.Errorf(connect.CodeAborted, "%s is %s: its suspension failed, or a later call has ended it", a.Name, a.State)
		}
		return &v1.SuspendResponse{Actor: a}, err
	})
}

// checkAlive refuses to run an actor that is kept suspended because its lifetime is over.
func checkAlive(t *leader.Term, id string) error {
	if v, _ := t.Actor(id); v.Spec.SuspendAtExpiry && t.Expired(v.Spec) {
		return rpc.Errorf(connect.CodeFailedPrecondition, "the lifetime of %s is over: first give it a new one, with stet update --lifetime", v.Spec.Name)
	}
	return nil
}

// Resume implements the API.
func (svc lifecycleService) Resume(ctx context.Context, req *connect.Request[v1.ResumeRequest]) (*connect.Response[v1.ResumeResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.ResumeResponse, error) {
		id, err := subject(ctx, svc.term, try, req.Msg.Name)
		if err != nil {
			return nil, err
		}
		if err := checkAlive(svc.term, id); err != nil && try.Earlier == nil {
			return nil, err
		}
		a, err := svc.change(ctx, id, try, func(tx leader.Tx, v placement.View) (*placement.Request, error) {
			if try.Earlier != nil {
				return nil, nil
			} else if v.Phase == placement.Exited {
				return nil, request.AtRest(v.Spec.Name, v.State)
			} else if tx.Halted() {
				return nil, errHalted
			} else if req.Msg.UnlessKept && v.Phase != placement.Running && v.Rest() == spec.Kept {
				return nil, rpc.Errorf(connect.CodeFailedPrecondition, "%s has been paused", v.Spec.Name)
			}
			if v.Phase != placement.Running {
				tx.Note(v.ID, feed.Resume, caller.Name(ctx))
			}
			try.MarkLocked(ledger.Mark{Actor: v.ID})
			tx.Resume(v.ID)
			return nil, nil
		})
		if a.GetState() == string(placement.StateSuspended) {
			err = rpc.Errorf(connect.CodeFailedPrecondition, "%s does not run: %s", a.Name, cmp.Or(a.Reason, "it was suspended again"))
		}
		return &v1.ResumeResponse{Actor: a}, err
	})
}
