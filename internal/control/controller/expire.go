package controller

import (
	"context"
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
)

// expireEvery is how late an actor may outlive its lifetime.
const expireEvery = 250 * time.Millisecond

// expiry returns the end of a lifetime that begins now. In doubt about the time, it takes the later.
func (t *term) expiry(lifetime time.Duration) time.Time {
	if lifetime == 0 {
		return time.Time{}
	}
	_, ahead, _ := t.clocks.skews()
	return time.Now().Add(ahead + lifetime)
}

// lifetimes holds when actors expire, on the term's clock, so that a later step of the wall clock ends none early. The term's lock guards it.
type lifetimes struct {
	start time.Time
	due   timers.Queue[string]
	// ahead is how far the present was last found ahead of the leader's clock, at least.
	ahead time.Duration
}

// note takes an actor's record as it is written.
func (l *lifetimes) note(r placement.Record) {
	at := timers.Never
	if !r.Spec.Expires.IsZero() && r.Phase != placement.Removing && r.Phase != placement.Removed {
		at = time.Since(l.start) + time.Until(r.Spec.Expires) - l.ahead
	}
	if r.Updating != 0 && r.Phase != placement.Removing && r.Phase != placement.Removed {
		// An update may land without an answer. Only the head then tells when the actor expires.
		at = min(at, time.Since(l.start)+storeTimeout)
	}
	l.due.Set(r.ID, at)
}

// A reaper removes the actors whose lifetimes are over.
type reaper struct{ *term }

func (svc reaper) run() {
	for timers.Sleep(svc.ctx, expireEvery) == nil {
		ahead, _, known := svc.clocks.skews()
		if !known || time.Since(svc.start) < present { // The first to be heard may share the leader's machine.
			continue
		}
		svc.look(func(now time.Duration) {
			if (ahead - svc.lifetimes.ahead).Abs() > clocksAgree {
				slog.Warn("this controller's clock differs from those of most nodes, by which lifetimes go: check its time service", "ahead", -ahead)
			}
			svc.lifetimes.ahead = ahead
			for id, ok := svc.lifetimes.due.Pop(now); ok; id, ok = svc.lifetimes.due.Pop(now) {
				go svc.expire(id)
			}
		})
	}
}

// expire goes by the head, in which a leader that has died since may have extended the lifetime.
func (svc reaper) expire(id string) {
	end, err := svc.headTurns.take(svc.ctx, id)
	if err != nil {
		return
	}
	defer end()
	ctx, cancel := context.WithTimeout(svc.ctx, storeTimeout)
	defer cancel()
	h, err := svc.headOf(ctx, id)
	ahead, _, _ := svc.clocks.skews()
	svc.do(func(now time.Duration) {
		_, exists := svc.sched.View(now, id)
		switch {
		case !exists || h.State == snapshot.Removed:
		case err != nil:
			svc.lifetimes.due.Set(id, now+storeTimeout)
		case h.Spec.Expires.IsZero() || time.Now().Add(ahead).Before(h.Spec.Expires):
			svc.sched.Respec(id, h.Spec)
		default:
			slog.Info("lifetime is over", "actor", h.Spec.Name)
			svc.sched.Remove(id)
		}
	})
}
