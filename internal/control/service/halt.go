package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

var errHalted = rpc.Errorf(connect.CodeFailedPrecondition, "the cluster is halted: bring it up first")

// A haltService stops and starts all actors at once.
type haltService struct {
	term      *leader.Term
	describer describeService
}

// Halt implements the API.
func (svc haltService) Halt(ctx context.Context, req *connect.Request[v1.HaltRequest]) (*connect.Response[v1.HaltResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.HaltResponse, error) {
		unsaved, err := svc.halt(ctx, try, true, func(v placement.View) (bool, string) {
			return v.State == placement.StateSuspended, v.LastError
		})
		return &v1.HaltResponse{Unsaved: unsaved}, err
	})
}

// confirmUnsaved makes problems agree with the heads: an actor may have an error and yet be saved, or have lost its worker without one.
// If the store has lost anything, it also names each actor that rests in a damaged generation, whenever that was suspended.
func (svc haltService) confirmUnsaved(ctx context.Context, ids []string, problems map[string]string) error {
	inDoubt := svc.describer.storeInDoubt(ctx)
	if inDoubt {
		svc.term.Read(func(s leader.State) { ids = s.Page("", math.MaxInt32) })
	}
	var mu sync.Mutex
	return svc.term.Heads.Each(ctx, ids, func(h heads.Head) error {
		var damage *connect.Error
		if inDoubt && h.State == heads.Suspended {
			if err := svc.describer.checkSurvived(ctx, h); err != nil && !errors.As(err, &damage) {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		switch name := h.Spec.Name; {
		case damage != nil:
			problems[name] = damage.Message()
		case h.Abandoned:
			problems[name] = cmp.Or(problems[name], "it has lost its worker") + h.LastLoss().DescribeFiles()
		case h.Owner == heads.Owner{}:
			delete(problems, name)
		}
		return nil
	})
}

// Wake implements the API.
func (svc haltService) Wake(ctx context.Context, req *connect.Request[v1.WakeRequest]) (*connect.Response[v1.WakeResponse], error) {
	return once(ctx, svc.term, req.Msg, func(try *request.Attempt) (*v1.WakeResponse, error) {
		pending, err := svc.halt(ctx, try, false, func(v placement.View) (bool, string) {
			if v.State == placement.StatePending {
				return v.Failures >= placement.FirstTries, v.Reason
			}
			return v.State == placement.StateRunning || v.State == placement.StateSuspended, ""
		})
		return &v1.WakeResponse{Pending: pending}, err
	})
}

// halt starts or ends a halt, waits until judge is done with each actor that
// it concerns, and returns the problems by name. It stops waiting when no actor has finished for long.
func (svc haltService) halt(ctx context.Context, try *request.Attempt, on bool, judge func(placement.View) (done bool, problem string)) (map[string]string, error) {
	err := svc.term.Informed(ctx)
	if err != nil {
		return nil, err
	}
	var ids []string
	svc.term.Update(func(tx leader.Tx) {
		if try.Earlier != nil && tx.Halted() != on {
			err = rpc.Errorf(connect.CodeAborted, "a later call has undone this one")
			return
		}
		try.MarkLocked(ledger.Mark{})
		ids = tx.Halt(on)
	})
	if err = cmp.Or(err, svc.term.SyncHolds(ctx)); err != nil {
		return nil, err
	}
	problems, deadline := map[string]string{}, time.Now().Add(patience)
	for _, id := range ids {
		var problem string
		wait, cancel := context.WithDeadline(ctx, deadline)
		v, err := svc.term.Watch(wait, id, func(v placement.View) (done bool, _ error) {
			if _, err := leader.Settled(v); err != nil || v.State == placement.StateExited {
				problem = ""
				return true, nil
			}
			done, problem = judge(v)
			return done, nil
		})
		cancel()
		if err != nil {
			problem = cmp.Or(v.Reason, "it is still "+string(v.State))
		} else if time.Now().Before(deadline) {
			deadline = time.Now().Add(patience)
		}
		if problem != "" {
			problems[v.Spec.Name] = problem
		}
	}
	if on {
		err = svc.confirmUnsaved(ctx, ids, problems)
	}
	return problems, cmp.Or(err, svc.term.Sync(ctx))
}
