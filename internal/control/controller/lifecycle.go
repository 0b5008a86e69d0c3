package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/controller/ledger"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
)

// again is the pause before asking once more after a worker said that an actor has left.
const again = 25 * time.Millisecond

// Checkpoint implements the API.
func (t *term) Checkpoint(ctx context.Context, req *connect.Request[v1.CheckpointRequest]) (*connect.Response[v1.CheckpointResponse], error) {
	if err := spec.ValidateLabel(req.Msg.Label); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if req.Msg.Label == "" {
		req.Msg.RequestId = "" // One more cut does no harm, and recording the call would slow it.
	}
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.CheckpointResponse, error) {
		res := &v1.CheckpointResponse{}
		id, err := try.subject(ctx, req.Msg.Name)
		if err == nil && req.Msg.RequestId != "" {
			res.Generation, err = t.labelled(ctx, try, id, req.Msg.Label)
		}
		if err == nil && res.Generation == 0 {
			res.Generation, err = t.checkpoint(ctx, id, req.Msg.Label)
		}
		return res, err
	})
}

// labelled returns the generation that has taken a label since a call's first attempt, or 0.
func (t *term) labelled(ctx context.Context, try *attempt, id, label string) (uint64, error) {
	h, err := t.headOf(ctx, id)
	if err != nil {
		return 0, err
	}
	if try.earlier == nil {
		return 0, try.mark(ctx, ledger.Mark{Actor: id, Generation: h.Generation})
	}
	for _, k := range h.Kept {
		if k.Name == label && k.Generation > try.earlier.Generation && k.CutAt.After(try.entry.At) {
			return k.Generation, nil
		}
	}
	return 0, nil
}

// checkpoint returns a committed generation that holds all that the actor did before the call.
func (t *term) checkpoint(ctx context.Context, id, label string) (uint64, error) {
	var retries retrier
	for {
		step := settled
		if label != "" { // Only a running actor can commit a name.
			step = t.wakeLocked
		}
		v, err := t.watch(ctx, id, step)
		if err != nil {
			return 0, err
		}
		if v.State == placement.StateSuspended && label == "" {
			h, err := t.headOf(ctx, id)
			if err == nil && h.Abandoned {
				return 0, rpc.Errorf(connect.CodeFailedPrecondition,
					"%s lost its worker before it was suspended, and perhaps work that came after generation %d: resume it to go on from there", v.Spec.Name, h.Generation)
			}
			return h.Generation, err
		}
		if v.State != placement.StateRunning {
			return 0, errAtRest(v.Spec.Name, v.State)
		}
		res, err := t.worker(v.Address).Checkpoint(ctx, connect.NewRequest(&v1.CheckpointRequest{Name: id, Label: label}))
		if err == nil {
			return res.Msg.Generation, nil
		}
		if err := retries.after(ctx, err); err != nil {
			return 0, err
		}
	}
}

// A retrier paces the calls to an actor's worker while the actor moves. The zero value is ready.
type retrier struct{ since, last time.Time }

// after returns nil when a call that failed with err should be made again.
func (r *retrier) after(ctx context.Context, err error) error {
	if time.Since(r.last) > patience/4 {
		r.since = time.Now()
	}
	if r.last = time.Now(); !rpc.Passing(err) {
		return err
	}
	if time.Since(r.since) > patience {
		return rpc.Errorf(connect.CodeDeadlineExceeded, "the actor's worker does not answer: %s", rpc.Message(err))
	}
	return timers.Sleep(ctx, min(again+time.Since(r.since)/20, time.Second))
}

// Remove implements the API.
func (t *term) Remove(ctx context.Context, req *connect.Request[v1.RemoveRequest]) (*connect.Response[v1.RemoveResponse], error) {
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.RemoveResponse, error) {
		id, err := try.subject(ctx, req.Msg.Name)
		if err != nil {
			return nil, err
		}
		t.do(func(time.Duration) {
			try.markLocked(ledger.Mark{Actor: id})
			t.sched.Remove(id)
		})
		return &v1.RemoveResponse{}, t.remove(ctx, id)
	})
}

// remove returns once the actor has ended and its storage is free, or once freeing it has failed and is left for later.
func (t *term) remove(ctx context.Context, id string) error {
	t.do(func(time.Duration) { t.sched.Remove(id) })
	_, err := t.watch(ctx, id, func(v placement.View) (bool, error) {
		return v.State == gone || v.Phase == placement.Removed && v.Failures > 0, nil
	})
	if err != nil {
		return err
	}
	return t.sync(ctx)
}

// change makes a request of an actor, and describes the actor once it has settled after that.
func (t *term) change(ctx context.Context, try *attempt, name string, begin func(placement.View) (*placement.Request, error)) (*v1.Actor, error) {
	id, err := try.subject(ctx, name)
	if err == nil {
		err = t.request(ctx, id, begin)
	}
	if err != nil {
		return nil, err
	}
	v, err := t.watch(ctx, id, func(v placement.View) (bool, error) {
		done, err := settled(v)
		// A new leader knows of a suspension under way only by this phase.
		return done && (try.earlier == nil || v.Phase != placement.Suspending), err
	})
	if err != nil {
		return nil, err
	}
	return t.conclude(ctx, v)
}

// Move implements the API.
func (t *term) Move(ctx context.Context, req *connect.Request[v1.MoveRequest]) (*connect.Response[v1.MoveResponse], error) {
	node := req.Msg.Node
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.MoveResponse, error) {
		a, err := t.change(ctx, try, req.Msg.Name, func(v placement.View) (*placement.Request, error) {
			switch {
			case try.earlier != nil && v.Epoch > try.earlier.Epoch:
				return nil, nil
			case v.Phase != placement.Running:
				return nil, errAtRest(v.Spec.Name, v.State)
			case try.earlier != nil: // The index does not hold a wish to move.
				return t.sched.MoveOn(v.ID, node, try.earlier.Epoch), nil
			}
			try.markLocked(ledger.Mark{Actor: v.ID, Epoch: v.Epoch})
			return t.sched.Move(v.ID, node), nil
		})
		if err == nil && node != "" && a.Node != node {
			err = rpc.Errorf(connect.CodeAborted, "%s did not stay on %s, and is %s on %q: see that worker's log", a.Name, node, a.State, a.Node)
		}
		return &v1.MoveResponse{Actor: a}, err
	})
}

// Suspend implements the API.
func (t *term) Suspend(ctx context.Context, req *connect.Request[v1.SuspendRequest]) (*connect.Response[v1.SuspendResponse], error) {
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.SuspendResponse, error) {
		a, err := t.change(ctx, try, req.Msg.Name, func(v placement.View) (*placement.Request, error) {
			if try.earlier != nil {
				return nil, nil
			} else if v.Phase == placement.Exited {
				return nil, errAtRest(v.Spec.Name, v.State)
			}
			if try.markLocked(ledger.Mark{Actor: v.ID}); v.Phase == placement.Suspended {
				return nil, nil
			}
			return t.sched.Suspend(v.ID), nil
		})
		if err == nil && try.earlier != nil && a.State != string(placement.StateSuspended) {
			err = rpc.Errorf(connect.CodeAborted, "%s is %s: its suspension failed, or a later call has ended it", a.Name, a.State)
		}
		return &v1.SuspendResponse{Actor: a}, err
	})
}

// Resume implements the API.
func (t *term) Resume(ctx context.Context, req *connect.Request[v1.ResumeRequest]) (*connect.Response[v1.ResumeResponse], error) {
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.ResumeResponse, error) {
		a, err := t.change(ctx, try, req.Msg.Name, func(v placement.View) (*placement.Request, error) {
			if try.earlier != nil {
				return nil, nil
			} else if v.Phase == placement.Exited {
				return nil, errAtRest(v.Spec.Name, v.State)
			}
			try.markLocked(ledger.Mark{Actor: v.ID})
			t.sched.Resume(v.ID)
			return nil, nil
		})
		if a.GetState() == string(placement.StateSuspended) {
			err = rpc.Errorf(connect.CodeFailedPrecondition, "%s does not run: %s", a.Name, cmp.Or(a.Reason, "it was suspended again"))
		}
		return &v1.ResumeResponse{Actor: a}, err
	})
}

// Rollback implements the API.
func (t *term) Rollback(ctx context.Context, req *connect.Request[v1.RollbackRequest]) (*connect.Response[v1.RollbackResponse], error) {
	name, generation := req.Msg.Name, req.Msg.Generation
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.RollbackResponse, error) {
		if try.earlier != nil {
			a, err := t.endRollback(ctx, try)
			return &v1.RollbackResponse{Actor: a}, err
		}
		h, err := t.head(ctx, name)
		if err == nil {
			err = checkKept(name, h, generation)
		}
		if err != nil {
			return nil, err
		}
		target := h.Kept[slices.IndexFunc(h.Kept, func(k snapshot.Kept) bool { return k.Generation == generation })]
		a, err := t.change(ctx, try, name, func(v placement.View) (*placement.Request, error) {
			try.markLocked(ledger.Mark{Actor: v.ID, Generation: h.Generation, Manifest: fmt.Sprint(target.Manifest)})
			return t.sched.Rollback(v.ID, generation), nil
		})
		return &v1.RollbackResponse{Actor: a}, err
	})
}

// endRollback waits for the rollback that an earlier attempt began. Only the head still tells how it went.
func (t *term) endRollback(ctx context.Context, try *attempt) (*v1.Actor, error) {
	a, err := t.change(ctx, try, "", func(placement.View) (*placement.Request, error) { return nil, nil })
	if err != nil {
		return nil, err
	}
	h, err := t.headOf(ctx, a.Id)
	if err == nil && !slices.ContainsFunc(h.Kept, func(k snapshot.Kept) bool {
		return k.Generation > try.earlier.Generation && fmt.Sprint(k.Manifest) == try.earlier.Manifest
	}) {
		err = rpc.Errorf(connect.CodeAborted, "the rollback of %s failed, or is too long ago to tell: see its events", a.Name)
	}
	return a, err
}

func checkKept(name string, h snapshot.Head, generation uint64) error {
	if !slices.ContainsFunc(h.Kept, func(k snapshot.Kept) bool { return k.Generation == generation && !k.Final }) {
		return rpc.Errorf(connect.CodeNotFound, "%s keeps no generation %d: stet history shows those that it keeps", name, generation)
	}
	return nil
}

// Halt implements the API.
func (t *term) Halt(ctx context.Context, req *connect.Request[v1.HaltRequest]) (*connect.Response[v1.HaltResponse], error) {
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.HaltResponse, error) {
		unsaved, err := t.halt(ctx, try, true, func(v placement.View) (bool, string) {
			return v.State == placement.StateSuspended, v.LastError
		})
		return &v1.HaltResponse{Unsaved: unsaved}, err
	})
}

// Wake implements the API.
func (t *term) Wake(ctx context.Context, req *connect.Request[v1.WakeRequest]) (*connect.Response[v1.WakeResponse], error) {
	return once(ctx, t, req.Msg, func(try *attempt) (*v1.WakeResponse, error) {
		pending, err := t.halt(ctx, try, false, func(v placement.View) (bool, string) {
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
func (t *term) halt(ctx context.Context, try *attempt, on bool, judge func(placement.View) (done bool, problem string)) (map[string]string, error) {
	err := t.informed(ctx)
	if err != nil {
		return nil, err
	}
	var ids []string
	t.do(func(time.Duration) {
		if try.earlier != nil && t.sched.Halted() != on {
			err = rpc.Errorf(connect.CodeAborted, "a later call has undone this one")
			return
		}
		try.markLocked(ledger.Mark{})
		ids = t.sched.Halt(on)
	})
	if err != nil {
		return nil, err
	}
	problems, deadline := map[string]string{}, time.Now().Add(patience)
	for _, id := range ids {
		var problem string
		wait, cancel := context.WithDeadline(ctx, deadline)
		v, err := t.watch(wait, id, func(v placement.View) (done bool, _ error) {
			if _, err := settled(v); err != nil || v.State == placement.StateExited {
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
	return problems, t.sync(ctx)
}
