package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
)

// This file makes what the leader remembers agree with the store again, once a recovery or a backup has taken back some of its writes.

const recoveryPoll = 3 * time.Second

// followRecoveries goes over the tokens, the quotas and all heads after each recovery.
func (t *term) followRecoveries() {
	if await(t.ctx, t.usable) != nil {
		return
	}
	for rest := recoveryPoll; timers.Sleep(t.ctx, rest) == nil; {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.ctx, storeTimeout)
		last, err := t.repo.LastRecovery(ctx)
		cancel()
		if rest = recoveryPoll; err != nil || last == *t.followed.Load() {
			continue
		}
		if err := errors.Join(t.rereadAccess(), t.search(t.repo.IDs(t.ctx), t.mend)); err != nil {
			slog.Warn("cannot look for what a recovery has taken back", "error", err)
			rest += time.Since(began)
			continue
		}
		t.followed.Store(&last)
		t.do(func(time.Duration) { t.next.entries = append(t.next.entries, entry{key: recoveryKey, value: last}) })
	}
}

func (t *term) rereadAccess() error {
	ctx, cancel := context.WithTimeout(t.ctx, storeTimeout)
	defer cancel()
	_, tokensErr := t.ring.List(ctx)
	_, quotasErr := t.quotas.load(ctx)
	return errors.Join(tokensErr, quotasErr)
}

// specOf returns the spec of a head, with the updates that a recovery may have taken out of it. The index has all that were acknowledged.
func (t *term) specOf(h snapshot.Head) spec.Actor {
	a := h.Spec
	if h.Recovery == "" || h.Recovery == *t.followed.Load() {
		return a
	}
	t.look(func(now time.Duration) {
		if v, ok := t.sched.View(now, h.ID); ok && v.Phase != "" && v.Phase != placement.Removed {
			a.Ports, a.Lifetime, a.Expires, a.Shared = v.Spec.Ports, v.Spec.Lifetime, v.Spec.Expires, v.Spec.Shared
			a.Name = v.Spec.Name // It has a new one if it has come back to find its own taken.
		}
	})
	return a
}

// storedHead reads a head. One that is behind the numbers which the leader remembers, as after a backup of the store
// was put back, records that loss and is moved past them first.
func (t *term) storedHead(ctx context.Context, id string) (snapshot.Head, error) {
	var reached placement.Numbers
	t.look(func(time.Duration) { reached = t.sched.Reached(id) }) // First, so that only a loss puts the head behind them.
	h, skipped, err := t.repo.HeadPast(ctx, id, snapshot.Numbers(reached))
	if err != nil {
		return h, err
	}
	if skipped {
		slog.Warn("the store has lost an actor's newest writes", "actor", id, "epoch", reached.Epoch, "generation", reached.Generation)
		t.do(func(time.Duration) { t.sched.Recovered(id, phases[h.State]) })
	}
	t.reach(id, h.Epoch, h.Generation)
	return h, nil
}

// reach remembers numbers that an actor's head has had. That gives the scheduler nothing to do.
func (t *term) reach(id string, epoch, generation uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sched.Reach(id, placement.Numbers{Epoch: epoch, Generation: generation})
}

// mend compares an actor's record with its head. What was wished for it stands, and what it has reached is as the head says.
func (t *term) mend(id string) error {
	ctx, cancel := context.WithTimeout(t.ctx, time.Minute)
	defer cancel()
	end, err := t.headTurns.take(ctx, id)
	if err != nil {
		return err
	}
	defer end()
	h, err := t.storedHead(ctx, id)
	if was, is := h.Spec, t.specOf(h); err == nil &&
		(!slices.Equal(was.Ports, is.Ports) || was.Lifetime != is.Lifetime || !was.Expires.Equal(is.Expires) || was.Shared != is.Shared || was.Name != is.Name) {
		h, err = t.repo.Respec(ctx, id, func(h snapshot.Head) (spec.Actor, error) {
			return t.specOf(h), t.sync(ctx) // A leader that has been replaced must not undo its successor's update.
		})
	}
	if errors.Is(err, snapshot.ErrNotFound) || errors.Is(err, snapshot.ErrCorrupt) { // That is for fsck.
		return nil
	} else if err != nil {
		return err
	}
	var known bool
	t.do(func(now time.Duration) {
		t.sched.Recovered(id, phases[h.State])
		_, known = t.sched.View(now, id)
	})
	if !known && h.State != snapshot.Removed {
		return fmt.Errorf("%s has come back as its removal ended", id) // The next search adopts it.
	}
	return nil
}
