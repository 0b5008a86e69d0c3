package leader

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
)

const patience, storeTimeout, again = request.Patience, request.StoreTimeout, request.Again

// Informed returns once the leader knows the actors and where they run.
func (t *Term) Informed(ctx context.Context) error { return t.awaitIndex(ctx, t.indexed) }

// Warm returns once the workers have reported.
func (t *Term) Warm(ctx context.Context) error { return chans.Await(ctx, t.warm) }

// Usable is Informed, but for the actors whose heads the store keeps failing for. It reports whether none is left out.
func (t *Term) Usable(ctx context.Context) (whole bool, err error) {
	err = t.awaitIndex(ctx, t.usable)
	return chans.IsClosed(t.indexed), err
}

// InformedOf returns once the leader knows the actor with an ID, or knows that there is none.
func (t *Term) InformedOf(ctx context.Context, id string) error {
	return t.informedBy(ctx, func() string { return id })
}

// informedBy is InformedOf for the ID that find gives. It calls find with the lock held.
func (t *Term) informedBy(ctx context.Context, find func() string) error {
	if err := t.awaitIndex(ctx, t.usable); err != nil || chans.IsClosed(t.indexed) {
		return err
	}
	var known bool
	if t.look(func(now time.Duration) { _, known = t.sched.View(now, find()) }); known {
		return nil
	}
	return t.Informed(ctx)
}

func (t *Term) awaitIndex(ctx context.Context, stage chan struct{}) error {
	if err := chans.Await(ctx, t.warm); err != nil || chans.IsClosed(stage) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if chans.Await(ctx, stage) != nil {
		return connect.NewError(connect.CodeUnavailable, errComparing)
	}
	return nil
}

// AwaitWorkers lets a leader that has lost its index hear of the named workers: no head names one that is empty. The name "" is any.
func (t *Term) AwaitWorkers(ctx context.Context, names ...string) error {
	for time.Since(t.start) < lease.TTL {
		var unknown bool
		t.look(func(now time.Duration) {
			unknown = slices.ContainsFunc(names, func(name string) bool { _, ok := t.sched.Node(now, name); return !ok && name != "" })
		})
		if !unknown {
			break
		}
		if err := timers.Sleep(ctx, again); err != nil {
			return err
		}
	}
	return nil
}

var errComparing = errors.New("the controllers are still comparing their index with the store: check that it is up")

// Lookup returns the actor that has a name.
func (t *Term) Lookup(ctx context.Context, name string) (v placement.View, err error) {
	if err := spec.ValidateQualified(name); err != nil {
		return v, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := t.informedBy(ctx, func() string { return t.sched.Lookup(name) }); err != nil {
		return v, err
	}
	t.Read(func(s State) { // At one instant, as a damaged head that is mended gets its record.
		var found bool
		if v, found = s.Named(name); !found {
			err = s.noRecord(name)
		}
	})
	if err != nil {
		// A leader that has been replaced would not know of a new actor.
		return v, cmp.Or(t.Sync(ctx), err)
	}
	return v, nil
}

// Watch calls step, with the lock held, now and at each change of an actor,
// until it returns true or an error. An actor that
// is gone is shown as removed. If the actor is held up for long, watch fails with the reason.
// It is for a call that awaits its own work, which may take any time for as long as nothing holds it up, a move included.
func (t *Term) Watch(ctx context.Context, id string, step func(placement.View) (bool, error)) (placement.View, error) {
	return t.watch(ctx, id, step, func(v placement.View) bool { return v.State == placement.StateMoving })
}

// Await is Watch for a call that waits for work which is not its own. It fails after that long whatever the reason.
func (t *Term) Await(ctx context.Context, id string, step func(placement.View) (bool, error)) (placement.View, error) {
	return t.watch(ctx, id, step, func(placement.View) bool { return true })
}

// watch does the work of both. Bystander says whether the call now waits for work which is not its own.
func (t *Term) watch(ctx context.Context, id string, step func(placement.View) (bool, error), bystander func(placement.View) bool) (v placement.View, err error) {
	for since := time.Now(); ; {
		var done bool
		var changed chan struct{}
		t.do(func(now time.Duration) {
			var ok bool
			if v, ok = t.sched.View(now, id); !ok {
				v.ID, v.Phase, v.State = id, placement.Removed, Gone
			}
			if done, err = step(v); !done && err == nil {
				changed = cmp.Or(t.changes[id], make(chan struct{}))
				t.changes[id] = changed
			}
		})
		if changed == nil {
			return v, err
		}
		switch {
		case time.Since(since) <= patience:
		case v.Reason != "":
			return v, rpc.Errorf(connect.CodeDeadlineExceeded, "%s is %s, and Stet keeps trying: %s", v.Spec.Name, v.State, v.Reason)
		case bystander(v):
			return v, rpc.Errorf(connect.CodeDeadlineExceeded, "%s is %s, and an earlier operation on it is not over: try again", v.Spec.Name, v.State)
		}
		select {
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
			return v, ctx.Err()
		}
	}
}

// Gone is the state of an actor of which nothing is left.
const Gone placement.State = "gone"

// Settled reports whether an actor runs or is at rest, and fails if it was removed.
func Settled(v placement.View) (bool, error) {
	switch v.State {
	case Gone, placement.StateRemoving:
		return false, request.ErrRemoved
	case placement.StateRunning, placement.StateSuspended, placement.StateExited:
		return true, nil
	}
	return false, nil
}

// Serves reports whether an actor's worker takes calls for it. The source of a move does until the last cut, and then sends callers back.
func Serves(v placement.View) bool {
	return v.State == placement.StateRunning || v.State == placement.StateMoving && !v.Stuck
}

// Callable is [Settled] for a call that the source of a move can answer.
func Callable(v placement.View) (bool, error) {
	done, err := Settled(v)
	return done || Serves(v), err
}

// Fulfilled is [Settled] for a call that has asked for the actor to run. A halt only puts that off.
func Fulfilled(v placement.View) (bool, error) {
	done, err := Settled(v)
	return done && (v.State != placement.StateSuspended || v.Phase == placement.Suspended), err
}

// Request begins a request once the actor has no other, and waits for its end.
// A nil request from begin has nothing to wait for.
func (t *Term) Request(ctx context.Context, id string, begin func(Tx, placement.View) (*placement.Request, error)) error {
	var r *placement.Request
	var behindMove bool // A move that was under way when the request began still is.
	_, err := t.watch(ctx, id, func(v placement.View) (done bool, err error) {
		if _, err := Settled(v); err != nil {
			return false, err
		}
		behindMove = (behindMove || r == nil) && v.State == placement.StateMoving
		if r == nil && !v.Busy {
			r, err = begin(Tx{State{t, time.Since(t.start)}}, v)
			return r == nil, err
		}
		if r != nil {
			if done, err = r.Result(); err != nil {
				err = rpc.Errorf(connect.CodeFailedPrecondition, "%s: %w", v.Spec.Name, err)
			}
		}
		return done, err
	}, func(placement.View) bool { return r == nil || behindMove })
	t.do(func(time.Duration) { r.Withdraw(); t.notifyLocked(id) })
	return err
}
