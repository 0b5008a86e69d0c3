package service

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A restart is one attempt at that call. The scheduler carries the wish out, whether or not an attempt waits, and the head
// records how it has ended. So all attempts read their answer in the same way. See journal/restart-and-update.md.
type restart struct {
	updateService
	id string
	// wish names the restart in the record and the head.
	wish  uint64
	since baseline
}

// Restart implements the API.
func (svc updateService) Restart(ctx context.Context, req *connect.Request[v1.RestartRequest]) (*connect.Response[v1.RestartResponse], error) {
	t := svc.term
	return once(ctx, t, req.Msg, func(try *request.Attempt) (*v1.RestartResponse, error) {
		id, err := subject(ctx, t, try, req.Msg.Name)
		if err != nil {
			return nil, err
		}
		r := restart{updateService: svc, id: id, wish: try.Number()}
		if r.since, err = svc.losses.baseline(ctx, try, id, true); err != nil {
			return nil, err
		}
		end, err := t.Requests.TakeTurn(ctx, "restart "+id) // Each program gets its chance to start.
		if err != nil {
			return nil, err
		}
		defer end()
		if try.Earlier == nil {
			if err := r.begin(ctx, try, req.Msg.Args, req.Msg.SuspendedIn); err != nil {
				return nil, err
			}
		}
		v, h, err := r.await(ctx)
		if err != nil {
			return nil, err
		}
		if err := cmp.Or(t.SyncWithStore(ctx), r.judge(ctx, v, h)); err != nil {
			return nil, err
		}
		a, err := svc.describer.conclude(ctx, v)
		return &v1.RestartResponse{Actor: a}, err
	})
}

// begin makes the wish, unless the head has it from before a loss of the index.
func (r restart) begin(ctx context.Context, try *request.Attempt, args []string, suspendedIn uint64) error {
	h, err := r.term.Heads.Get(ctx, r.id)
	if err != nil {
		return err
	}
	if _, granted := h.Wish(r.wish); granted {
		return nil
	}
	if suspendedIn != 0 && (h.State != heads.Suspended || h.Generation != suspendedIn) {
		return rpc.Errorf(connect.CodeFailedPrecondition, "%s has run since generation %d", h.Spec.Name, suspendedIn)
	}
	if err := spec.ValidateCommand(args, h.Spec.Env); err != nil && len(args) > 0 {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := h.CheckCommand(args); err != nil && len(args) > 0 {
		return rpc.Errorf(connect.CodeFailedPrecondition, "restart %s: %w", h.Spec.Name, err)
	}
	if err := checkAlive(r.term, r.id); err != nil {
		return err
	}
	return r.term.Request(ctx, r.id, func(tx leader.Tx, v placement.View) (*placement.Request, error) {
		if tx.Halted() {
			return nil, errHalted
		}
		if len(args) == 0 {
			args = v.Spec.Args
		}
		tx.Note(r.id, feed.Restart, caller.Name(ctx))
		try.MarkLocked(ledger.Mark{Actor: r.id, Since: r.since.epoch})
		tx.Restart(r.id, args, r.wish)
		return nil, nil
	})
}

// await returns the actor and its head once the restart is over. One whose program runs can then no longer be undone.
func (r restart) await(ctx context.Context) (v placement.View, h heads.Head, err error) {
	for err == nil {
		v, err = r.term.Watch(ctx, r.id, func(v placement.View) (bool, error) {
			done, err := leader.Fulfilled(v)
			return (done || v.BadCommand) && v.Restart == nil && !v.Undoing, err
		})
		if err == nil {
			h, err = r.term.Heads.Get(ctx, r.id)
		}
		if err != nil || !h.Tries(r.wish) || v.State != placement.StateRunning {
			return v, h, err
		}
		if v.Epoch > h.Wishes[len(h.Wishes)-1].Epoch {
			swap, cancel := context.WithTimeout(ctx, storeTimeout)
			h, err = r.repo.Heads.ConfirmRestart(swap, r.id, r.wish)
			cancel()
			return v, h, err
		}
		err = timers.Sleep(ctx, again) // A new leader has yet to hear that the old instance is gone.
	}
	return v, h, err
}

// judge returns the error that a restart which is over has earned, if any. A loss of work comes first.
func (r restart) judge(ctx context.Context, v placement.View, h heads.Head) error {
	wish, granted := h.Wish(r.wish)
	if !granted && v.RollbackID == r.wish && v.RestartedIn != 0 {
		wish, granted = heads.Wish{Epoch: v.RestartedIn - 1}, true
	}
	made := granted && !wish.Undone && !h.Tries(r.wish) && !v.BadCommand
	if made { // What its program has lost since is no part of the call.
		r.since.last = wish.Epoch
	}
	if err := r.since.check(ctx, h); err != nil && made {
		return rpc.Errorf(connect.CodeAborted, "it has been restarted, but before that %s", rpc.Message(err))
	} else if err != nil || made {
		return err
	}
	var failure placement.Result
	if v.RollbackID == r.wish {
		failure = v.FailedRestart
	}
	name, why := v.Spec.Name, cmp.Or(failure.Error, "its program has not started")
	switch {
	case wish.Undone && v.State == placement.StateExited:
		return rpc.Errorf(connect.CodeInvalidArgument, "restart %s: %s: it has exited, and keeps its files", name, why)
	case wish.Undone || failure.Outcome == placement.BadCommand:
		return rpc.Errorf(connect.CodeInvalidArgument, "restart %s: %s: it is as it was before", name, why)
	case granted && v.BadCommand:
		return rpc.Errorf(connect.CodeInvalidArgument, "restart %s: %s: roll it back", name, v.LastError)
	case granted:
		return rpc.Errorf(connect.CodeFailedPrecondition, "%s was suspended before its new program had started: resume it", name)
	}
	return rpc.Errorf(connect.CodeFailedPrecondition, "%s was not restarted: %s", name, cmp.Or(failure.Error, "its program cannot be run, or it could not be saved"))
}
