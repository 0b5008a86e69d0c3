package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/controller/sched"
	"github.com/stet-run/stet/internal/rpc"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/spec"
	"github.com/stet-run/stet/internal/timers"
)

// again is the pause before asking once more after a worker said that an actor has left.
const again = 25 * time.Millisecond

// Checkpoint implements the API.
func (t *term) Checkpoint(ctx context.Context, req *connect.Request[v1.CheckpointRequest]) (*connect.Response[v1.CheckpointResponse], error) {
	if err := spec.ValidateLabel(req.Msg.Label); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	v, err := t.lookup(ctx, req.Msg.Name)
	if err != nil {
		return nil, err
	}
	generation, err := t.checkpoint(ctx, v.ID, req.Msg.Label)
	return connect.NewResponse(&v1.CheckpointResponse{Generation: generation}), err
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
		if v.State == sched.StateSuspended && label == "" {
			h, err := t.head(ctx, v.Spec.Name)
			return h.Generation, err
		}
		if v.State != sched.StateRunning {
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
	v, err := t.lookup(ctx, req.Msg.Name)
	if err == nil {
		err = t.remove(ctx, v.ID)
	}
	return connect.NewResponse(&v1.RemoveResponse{}), err
}

// remove returns once the actor has ended and its storage is free, or once freeing it has failed and is left for later.
func (t *term) remove(ctx context.Context, id string) error {
	t.do(func(time.Duration) { t.sched.Remove(id) })
	_, err := t.watch(ctx, id, func(v sched.View) (bool, error) {
		return v.State == gone || v.Phase == sched.Removed && v.Failures > 0, nil
	})
	if err != nil {
		return err
	}
	return t.sync(ctx)
}

// change makes a request of a named actor, and describes the actor once it has settled after that.
func (t *term) change(ctx context.Context, name string, begin func(sched.View) (*sched.Request, error)) (*v1.Actor, error) {
	v, err := t.lookup(ctx, name)
	if err == nil {
		err = t.request(ctx, v.ID, begin)
	}
	if err == nil {
		v, err = t.watch(ctx, v.ID, settled)
	}
	if err != nil {
		return nil, err
	}
	return t.conclude(ctx, v)
}

// Move implements the API.
func (t *term) Move(ctx context.Context, req *connect.Request[v1.MoveRequest]) (*connect.Response[v1.MoveResponse], error) {
	a, err := t.change(ctx, req.Msg.Name, func(v sched.View) (*sched.Request, error) {
		if v.Phase != sched.Running {
			return nil, errAtRest(v.Spec.Name, v.State)
		}
		return t.sched.Move(v.ID, req.Msg.Node), nil
	})
	if err == nil && req.Msg.Node != "" && a.Node != req.Msg.Node {
		err = rpc.Errorf(connect.CodeAborted, "%s did not stay on %s, and is %s on %q: see that worker's log", a.Name, req.Msg.Node, a.State, a.Node)
	}
	return connect.NewResponse(&v1.MoveResponse{Actor: a}), err
}

// Suspend implements the API.
func (t *term) Suspend(ctx context.Context, req *connect.Request[v1.SuspendRequest]) (*connect.Response[v1.SuspendResponse], error) {
	a, err := t.change(ctx, req.Msg.Name, func(v sched.View) (*sched.Request, error) {
		switch v.Phase {
		case sched.Suspended:
			return nil, nil
		case sched.Exited:
			return nil, errAtRest(v.Spec.Name, v.State)
		}
		return t.sched.Suspend(v.ID), nil
	})
	return connect.NewResponse(&v1.SuspendResponse{Actor: a}), err
}

// Resume implements the API.
func (t *term) Resume(ctx context.Context, req *connect.Request[v1.ResumeRequest]) (*connect.Response[v1.ResumeResponse], error) {
	a, err := t.change(ctx, req.Msg.Name, func(v sched.View) (*sched.Request, error) {
		if v.Phase == sched.Exited {
			return nil, errAtRest(v.Spec.Name, v.State)
		}
		t.sched.Resume(v.ID)
		return nil, nil
	})
	if a.GetState() == string(sched.StateSuspended) {
		err = rpc.Errorf(connect.CodeFailedPrecondition, "%s does not run: %s", a.Name, cmp.Or(a.Reason, "it was suspended again"))
	}
	return connect.NewResponse(&v1.ResumeResponse{Actor: a}), err
}

// Rollback implements the API.
func (t *term) Rollback(ctx context.Context, req *connect.Request[v1.RollbackRequest]) (*connect.Response[v1.RollbackResponse], error) {
	h, err := t.head(ctx, req.Msg.Name)
	if err == nil {
		err = checkKept(req.Msg.Name, h, req.Msg.Generation)
	}
	if err != nil {
		return nil, err
	}
	a, err := t.change(ctx, req.Msg.Name, func(v sched.View) (*sched.Request, error) {
		return t.sched.Rollback(v.ID, req.Msg.Generation), nil
	})
	return connect.NewResponse(&v1.RollbackResponse{Actor: a}), err
}

func checkKept(name string, h snapshot.Head, generation uint64) error {
	if !slices.ContainsFunc(h.Kept, func(k snapshot.Kept) bool { return k.Generation == generation && !k.Final }) {
		return rpc.Errorf(connect.CodeNotFound, "%s keeps no generation %d: stet history shows those that it keeps", name, generation)
	}
	return nil
}

// Halt implements the API.
func (t *term) Halt(ctx context.Context, _ *connect.Request[v1.HaltRequest]) (*connect.Response[v1.HaltResponse], error) {
	unsaved, err := t.halt(ctx, true, func(v sched.View) (bool, string) {
		return v.State == sched.StateSuspended, v.LastError
	})
	return connect.NewResponse(&v1.HaltResponse{Unsaved: unsaved}), err
}

// Wake implements the API.
func (t *term) Wake(ctx context.Context, _ *connect.Request[v1.WakeRequest]) (*connect.Response[v1.WakeResponse], error) {
	pending, err := t.halt(ctx, false, func(v sched.View) (bool, string) {
		if v.State == sched.StatePending {
			return v.Failures >= sched.FirstTries, v.Reason
		}
		return v.State == sched.StateRunning || v.State == sched.StateSuspended, ""
	})
	return connect.NewResponse(&v1.WakeResponse{Pending: pending}), err
}

// halt starts or ends a halt, waits until judge is done with each actor that
// it concerns, and returns the problems by name. It stops waiting when no actor has finished for long.
func (t *term) halt(ctx context.Context, on bool, judge func(sched.View) (done bool, problem string)) (map[string]string, error) {
	if err := t.informed(ctx); err != nil {
		return nil, err
	}
	var ids []string
	t.do(func(time.Duration) { ids = t.sched.Halt(on) })
	problems, deadline := map[string]string{}, time.Now().Add(patience)
	for _, id := range ids {
		var problem string
		wait, cancel := context.WithDeadline(ctx, deadline)
		v, err := t.watch(wait, id, func(v sched.View) (done bool, _ error) {
			if _, err := settled(v); err != nil || v.State == sched.StateExited {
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
