package controller

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
)

const patience, storeTimeout, again = request.Patience, request.StoreTimeout, request.Again

// informed returns once the leader knows the actors and where they run.
func (t *term) informed(ctx context.Context) error { return t.awaitIndex(ctx, t.indexed) }

// informedOf returns once the leader knows the actor whose ID find gives, or knows that there is none. It calls find with the lock held.
func (t *term) informedOf(ctx context.Context, find func() string) error {
	if err := t.awaitIndex(ctx, t.usable); err != nil || isClosed(t.indexed) {
		return err
	}
	var known bool
	if t.look(func(now time.Duration) { _, known = t.sched.View(now, find()) }); known {
		return nil
	}
	return t.informed(ctx)
}

func (t *term) awaitIndex(ctx context.Context, stage chan struct{}) error {
	if err := await(ctx, t.warm); err != nil || isClosed(stage) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if await(ctx, stage) != nil {
		return connect.NewError(connect.CodeUnavailable, errComparing)
	}
	return nil
}

// awaitWorkers lets a leader that has lost its index hear of the named workers: no head names one that is empty. The name "" is any.
func (t *term) awaitWorkers(ctx context.Context, names ...string) error {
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

// lookup returns the actor that has a name.
func (t *term) lookup(ctx context.Context, name string) (v placement.View, err error) {
	if err := spec.ValidateQualified(name); err != nil {
		return v, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := t.informedOf(ctx, func() string { return t.sched.Lookup(name) }); err != nil {
		return v, err
	}
	found := false
	t.look(func(now time.Duration) { v, found = t.sched.View(now, t.sched.Lookup(name)) })
	if !found {
		// A leader that has been replaced would not know of a new actor.
		return v, cmp.Or(t.sync(ctx), rpc.Errorf(connect.CodeNotFound, "no actor is named %s: stet ls shows those there are", name))
	}
	return v, nil
}

// watch calls step, with the lock held, now and at each change of an actor,
// until it returns true or an error. Step may call the scheduler. An actor that
// is gone is shown as removed. If the actor is held up for long, watch fails with the reason.
func (t *term) watch(ctx context.Context, id string, step func(placement.View) (bool, error)) (v placement.View, err error) {
	for since := time.Now(); ; {
		var done bool
		var changed chan struct{}
		t.do(func(now time.Duration) {
			var ok bool
			if v, ok = t.sched.View(now, id); !ok {
				v.ID, v.Phase, v.State = id, placement.Removed, gone
			}
			if done, err = step(v); !done && err == nil {
				changed = cmp.Or(t.changes[id], make(chan struct{}))
				t.changes[id] = changed
			}
		})
		if changed == nil {
			return v, err
		}
		if v.Reason != "" && time.Since(since) > patience {
			return v, rpc.Errorf(connect.CodeDeadlineExceeded, "%s is %s, and Stet keeps trying: %s", v.Spec.Name, v.State, v.Reason)
		}
		select {
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
			return v, ctx.Err()
		}
	}
}

// gone is the state of an actor of which nothing is left.
const gone placement.State = "gone"

// settled reports whether an actor runs or is at rest, and fails if it was removed.
func settled(v placement.View) (bool, error) {
	switch v.State {
	case gone, placement.StateRemoving:
		return false, request.ErrRemoved
	case placement.StateRunning, placement.StateSuspended, placement.StateExited:
		return true, nil
	}
	return false, nil
}

// request begins a request once the actor has no other, and waits for its end.
// A nil request from begin has nothing to wait for.
func (t *term) request(ctx context.Context, id string, begin func(placement.View) (*placement.Request, error)) error {
	var r *placement.Request
	_, err := t.watch(ctx, id, func(v placement.View) (done bool, err error) {
		if _, err := settled(v); err != nil {
			return false, err
		}
		if r == nil && !v.Busy {
			r, err = begin(v)
			return r == nil, err
		}
		if r != nil {
			if done, err = r.Result(); err != nil {
				err = rpc.Errorf(connect.CodeFailedPrecondition, "%s: %w", v.Spec.Name, err)
			}
		}
		return done, err
	})
	t.do(func(time.Duration) { r.Withdraw(); t.notifyLocked(id) })
	return err
}

// head reads the head of a named actor.
func (t *term) head(ctx context.Context, name string) (snapshot.Head, error) {
	v, err := t.lookup(ctx, name)
	if err != nil {
		return snapshot.Head{}, err
	}
	return t.headOf(ctx, v.ID)
}

func (t *term) headOf(ctx context.Context, id string) (snapshot.Head, error) {
	if _, err := t.watch(ctx, id, func(v placement.View) (bool, error) { return v.Phase != placement.Creating, nil }); err != nil {
		return snapshot.Head{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	h, err := t.storedHead(ctx, id)
	h.Spec = t.specOf(h)
	return h, err
}

// actorsLocked gives the actors of a tenant, or with all set those of every tenant, from the first whose name comes after the given one.
func (t *term) actorsLocked(now time.Duration, tenant, after string, all bool) iter.Seq[placement.View] {
	return func(yield func(placement.View) bool) {
		for after := spec.Qualify(tenant, after); ; {
			ids := t.sched.Page(after, 1)
			if len(ids) == 0 {
				return
			}
			v, _ := t.sched.View(now, ids[0])
			switch other := spec.Tenant(v.Spec.Name); {
			case all || other == tenant:
				if !yield(v) {
					return
				}
				after = v.Spec.Name
			case tenant == "": // The default tenant's names lie between the others'.
				after = spec.Qualify(other, "\xff")
			default:
				return
			}
		}
	}
}
