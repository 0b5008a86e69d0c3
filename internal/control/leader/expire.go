package leader

import (
	"context"
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// expireEvery is how late an actor may outlive its lifetime.
const expireEvery = 250 * time.Millisecond

// suspendEvery is the time between attempts to suspend an expired actor that cannot be saved.
const suspendEvery = 10 * time.Second

// Expired reports whether an actor's lifetime is certainly over.
func (t *Term) Expired(a spec.Actor) bool {
	ahead, _, _ := t.Clocks.skews()
	return !a.Expires.IsZero() && !time.Now().Add(ahead).Before(a.Expires)
}

// Expiry returns the end of a lifetime that begins now. In doubt about the time, it takes the later.
func (t *Term) Expiry(lifetime time.Duration) time.Time {
	if lifetime == 0 {
		return time.Time{}
	}
	_, ahead, _ := t.Clocks.skews()
	return time.Now().Add(ahead).Add(lifetime)
}

// lifetimes holds when actors expire, on the term's clock, so that a later step of the wall clock ends none early. The term's lock guards it.
type lifetimes struct {
	start time.Time
	due   timers.Queue[string]
	// ahead is how far the present was last found ahead of the leader's clock, at least.
	ahead time.Duration
	// nextSuspension has the time before which an expired actor's suspension is not tried again, if it fails.
	nextSuspension map[string]time.Duration
}

// expiryApplies reports whether the end of an actor's lifetime would change it.
func expiryApplies(r placement.Record) bool {
	if r.Spec.SuspendAtExpiry {
		return r.Phase == placement.Running || fellAsleep(r)
	}
	return r.Phase != placement.Removing && r.Phase != placement.Removed && r.Rest() != spec.Kept
}

// startsLifetime reports whether an actor has left the suspension that stopped its lifetime, by whatever call.
func startsLifetime(r placement.Record) bool {
	return r.Spec.LifetimeStopped() && (r.Phase == placement.Running || r.Phase == placement.Exited)
}

// onClock converts a time to the term's clock. One that is centuries ahead would overflow that, and is looked at again in a year.
func (l *lifetimes) onClock(at time.Time) time.Duration {
	return time.Since(l.start) + min(time.Until(at), 365*24*time.Hour) - l.ahead
}

// note takes an actor's record as it is written.
func (l *lifetimes) note(r placement.Record) {
	at := timers.Never
	if !r.Spec.Expires.IsZero() && expiryApplies(r) {
		at = max(l.onClock(r.Spec.Expires), l.nextSuspension[r.ID])
	} else if r.Phase != placement.Suspending {
		delete(l.nextSuspension, r.ID)
	}
	if startsLifetime(r) && r.Updating == 0 {
		at = 0
	}
	if wake := wakeTime(r); !wake.IsZero() {
		at = min(at, l.onClock(wake))
	}
	if r.Updating != 0 && r.Phase != placement.Removing && r.Phase != placement.Removed {
		// An update may land without an answer. Only the head then tells when the actor expires.
		at = min(at, time.Since(l.start)+storeTimeout)
	}
	l.due.Set(r.ID, at)
}

func (l *lifetimes) noteSuspension(id string, now time.Duration) {
	if l.nextSuspension == nil {
		l.nextSuspension = map[string]time.Duration{}
	}
	l.nextSuspension[id] = now + suspendEvery
}

// A reaper removes or suspends the actors whose lifetimes are over, starts the lifetimes of those that run again, and wakes those whose jobs are due.
type reaper struct{ t *Term }

func (rp reaper) run() {
	for timers.Sleep(rp.t.ctx, expireEvery) == nil {
		ahead, _, known := rp.t.Clocks.skews()
		if !known || time.Since(rp.t.start) < Present { // The first to be heard may share the leader's machine.
			continue
		}
		rp.t.look(func(now time.Duration) {
			if (ahead - rp.t.lifetimes.ahead).Abs() > clocksAgree {
				slog.Warn("this controller's clock differs from those of most nodes, by which lifetimes go: check its time service", "ahead", -ahead)
			}
			rp.t.lifetimes.ahead = ahead
			for id, ok := rp.t.lifetimes.due.Pop(now); ok; id, ok = rp.t.lifetimes.due.Pop(now) {
				if v, _ := rp.t.sched.View(now, id); startsLifetime(v.Record) && !hasRun(v) && v.Updating == 0 {
					rp.t.lifetimes.due.Set(id, now+expireEvery)
				} else {
					go rp.expire(id)
				}
			}
		})
	}
}

// hasRun reports whether a resumption is over. Until then no lifetime starts, so that a slow one cannot use it up.
func hasRun(v placement.View) bool { return v.Address != "" || v.Phase == placement.Exited }

// startLifetime has a stopped lifetime count from now, unless the actor has been suspended again.
func (rp reaper) startLifetime(ctx context.Context, id string) (heads.Head, error) {
	return rp.t.config.Repo.Heads.Respec(ctx, id, func(h heads.Head) (spec.Actor, error) {
		a := rp.t.Heads.Spec(h)
		if a.LifetimeStopped() && h.State != heads.Suspended {
			a.Expires = rp.t.Expiry(a.Lifetime)
		}
		return a, nil
	})
}

// expire goes by the head, in which a leader that has died since may have extended the lifetime.
func (rp reaper) expire(id string) {
	end, err := rp.t.Heads.turns.Lock(rp.t.ctx, id)
	if err != nil {
		return
	}
	defer end()
	ctx, cancel := context.WithTimeout(rp.t.ctx, storeTimeout)
	defer cancel()
	h, err := rp.t.Heads.Get(ctx, id)
	if v, _ := rp.t.Actor(id); err == nil && h.Spec.LifetimeStopped() && hasRun(v) {
		h, err = rp.startLifetime(ctx, id)
	}
	ahead, _, _ := rp.t.Clocks.skews()
	expired, last := rp.t.Expired(h.Spec), rp.t.Meter(ctx, id)
	rp.t.do(func(now time.Duration) {
		tx := Tx{State{rp.t, now}}
		v, exists := rp.t.sched.View(now, id)
		switch {
		case !exists || h.State == heads.Removed:
		case err != nil:
			rp.t.lifetimes.due.Set(id, now+storeTimeout)
		case !expired:
			rp.t.sched.Respec(id, h.Spec)
			if wake := wakeTime(v.Record); !wake.IsZero() && !v.Busy && !time.Now().Add(ahead).Before(wake) {
				tx.Note(id, feed.Wake, feed.Itself)
				rp.t.sched.Resume(id)
			}
		case !expiryApplies(v.Record):
			rp.t.sched.Respec(id, h.Spec)
		case h.Spec.SuspendAtExpiry && v.Busy:
			rp.t.lifetimes.due.Set(id, now+expireEvery)
		case h.Spec.SuspendAtExpiry:
			rp.t.lifetimes.noteSuspension(id, now)
			tx.Note(id, feed.Suspend, feed.Itself)
			rp.t.sched.Suspend(id)
		default:
			slog.Info("lifetime is over", "actor", h.Spec.Name)
			tx.NoteEnd(id, feed.Expire, feed.Itself, &last)
			rp.t.sched.Remove(id)
		}
	})
}
