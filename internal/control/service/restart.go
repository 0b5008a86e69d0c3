package service

import (
	"cmp"
	"context"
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
)

// Restart implements the API. See journal/restart-and-update.md.
func (svc updateService) Restart(ctx context.Context, req *connect.Request[v1.RestartRequest]) (*connect.Response[v1.RestartResponse], error) {
	t := svc.term
	return once(ctx, t, req.Msg, func(try *request.Attempt) (*v1.RestartResponse, error) {
		id, err := subject(ctx, t, try, req.Msg.Name)
		if err != nil {
			return nil, err
		}
		var undo *spec.Restart
		var stopped uint64
		if try.Earlier != nil {
			stopped = try.Earlier.Since
		} else {
			end, err := t.Requests.TakeTurn(ctx, "restart "+id) // None may undo another's.
			if err != nil {
				return nil, err
			}
			defer end()
			if undo, stopped, err = svc.beginRestart(ctx, try, id, req.Msg.Args); err != nil {
				return nil, err
			}
		}
		v, err := svc.endRestart(id, undo)
		if err == nil && try.Earlier != nil && len(req.Msg.Args) > 0 && !slices.Equal(v.Spec.Args, req.Msg.Args) {
			err = rpc.Errorf(connect.CodeAborted, "%s has another program: its restart failed, or a later one has overtaken it", v.Spec.Name)
		}
		if err = cmp.Or(err, t.SyncWithStore(ctx)); err != nil {
			return nil, err
		}
		if stopped != 0 {
			if err := svc.losses.intact(ctx, id, baseline{epoch: stopped, last: stopped, faults: true}); err != nil {
				return nil, err
			}
		}
		a, err := svc.describer.conclude(ctx, v)
		return &v1.RestartResponse{Actor: a}, err
	})
}

// beginRestart returns once the actor's head has the restart, with the way back and the epoch that was running, or 0.
func (svc updateService) beginRestart(ctx context.Context, try *request.Attempt, id string, args []string) (undo *spec.Restart, stopped uint64, _ error) {
	t := svc.term
	h, err := t.Heads.Get(ctx, id)
	if err = cmp.Or(err, checkControls(t, "a restart")); err != nil {
		return nil, 0, err
	}
	if err := spec.ValidateCommand(args, h.Spec.Env); err != nil && len(args) > 0 {
		return nil, 0, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := svc.saveFiles(ctx, id); err != nil {
		return nil, 0, err
	}
	if h, err = t.Heads.Get(ctx, id); err != nil {
		return nil, 0, err
	}
	err = t.Request(t.Context(), id, func(tx leader.Tx, v placement.View) (*placement.Request, error) {
		if undo = (&spec.Restart{Args: v.Spec.Args, Undo: true, ExitCode: h.ExitCode}); len(args) == 0 {
			args = v.Spec.Args
		}
		tx.Note(id, feed.Restart, caller.Name(ctx))
		if v.State == placement.StateRunning {
			stopped = v.Epoch
		}
		try.MarkLocked(ledger.Mark{Actor: id, Since: stopped})
		return tx.Restart(id, spec.Restart{Args: args}), nil
	})
	return undo, stopped, err
}

// saveFiles makes sure that stopping the actor loses none. One whose processes cannot be saved is made to exit.
func (svc updateService) saveFiles(ctx context.Context, id string) error {
	v, _ := svc.term.Actor(id)
	if v.State != placement.StateRunning {
		return nil
	}
	err := svc.saveNow(ctx, id)
	if now, _ := svc.term.Actor(id); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return err
	} else if now.State != placement.StateRunning {
		return nil
	}
	if _, err := svc.checkpoints.clients.Worker(v.Address).KillProgram(ctx, connect.NewRequest(&v1.KillProgramRequest{Id: id, Epoch: v.Epoch})); err != nil {
		return err
	}
	_, err = svc.term.Watch(ctx, id, func(now placement.View) (bool, error) {
		done, err := leader.Settled(now)
		return done && (now.State != placement.StateRunning || now.Epoch != v.Epoch), err
	})
	return err
}

// endRestart waits for the program to run, whether or not the caller stays. If that cannot be, it makes undo, unless that is nil.
func (svc updateService) endRestart(id string, undo *spec.Restart) (placement.View, error) {
	t := svc.term
	v, err := t.Watch(t.Context(), id, func(v placement.View) (bool, error) {
		done, err := leader.Settled(v)
		return v.Restart == nil && (done || v.BadCommand), err
	})
	if err != nil || !v.BadCommand {
		return v, err
	}
	if undo == nil {
		return v, rpc.Errorf(connect.CodeInvalidArgument, "restart %s: %s: restart it with another program, or roll it back", v.Spec.Name, v.LastError)
	}
	err = t.Request(t.Context(), id, func(tx leader.Tx, _ placement.View) (*placement.Request, error) { return tx.Restart(id, *undo), nil })
	if err == nil {
		_, err = svc.endRestart(id, nil)
	}
	return v, cmp.Or(err, rpc.Errorf(connect.CodeInvalidArgument, "restart %s: %s: it is as it was before", v.Spec.Name, v.LastError))
}
