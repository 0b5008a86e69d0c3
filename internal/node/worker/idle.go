package worker

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/node/actor"
)

const (
	// An idle actor may use one part in idleShare of a core, and idleSlack besides:
	// runtimes tick, and checkpoints run in its threads.
	idleShare, idleSlack = 50, 20 * time.Millisecond
	// idleLooks is how often an actor is looked at in its idle time.
	idleLooks = 4
	// A job's wait is spent asleep if it lasts napFactor idle times, or longNap. The actor is woken wakeAhead before its end.
	napFactor, longNap, wakeAhead = 30, 10 * time.Minute, 5 * time.Second
)

// leastNap is the shortest wait of a job that is spent asleep.
func leastNap(after time.Duration) time.Duration { return min(napFactor*min(after, longNap), longNap) }

var errNotIdle = errors.New("the actor is not idle")

// A sign is what an actor and its users have done so far.
type sign struct {
	actor.Activity
	// writes counts the users' deeds, and used says that one is there now.
	writes int64
	used   bool
}

// An idleness measures for how long nothing has happened. The zero value is ready.
type idleness struct {
	mu     sync.Mutex
	since  time.Time
	first  sign
	timers serverTimers
	// asked is the time to wake that the leader was last told, or zero for none. Mu guards it.
	asked time.Time
}

// observe reports whether, by s, the actor has been idle for at least d.
func (i *idleness) observe(now time.Time, s sign, d time.Duration) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	idle, first := now.Sub(i.since), i.first
	// Whatever was under way at the first sign may have ended only just now.
	if i.since.IsZero() || s.used || s.Connected || first.used || first.Connected ||
		s.writes != first.writes || s.Packets != first.Packets || s.CPUTime-first.CPUTime > max(idle, d)/idleShare+idleSlack {
		i.since, i.first = now, s
		return false
	}
	return idle >= d
}

// ask notes that the leader is told to wake the actor after so long, or with 0 never.
func (i *idleness) ask(now time.Time, wake time.Duration) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.asked = (time.Time{}); wake != 0 {
		i.asked = now.Add(wake)
	}
}

// wakesInTime reports whether what the leader was told will do for an actor that now has to be woken after so long.
func (i *idleness) wakesInTime(now time.Time, wake time.Duration) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return wake == 0 || !i.asked.IsZero() && i.asked.Before(now.Add(wake+wakeAhead/2))
}

// look reports whether the instance has been idle for long enough, and how soon it would have to be woken, or zero.
func (r *running) look() (wake time.Duration, idle bool) {
	activity, err := r.Activity()
	if err != nil && r.live() {
		slog.Warn("cannot tell whether an actor is idle", "actor", r.ID(), "error", err)
	}
	after := r.Spec().IdleAfter
	working := activity.HasJob && activity.NextJob < leastNap(after)
	now, s := time.Now(), sign{activity, r.writes.Load(), r.inUse()}
	if err == nil {
		next, pending := r.idleness.timers.next(now, s, after)
		if activity.HasJob && (!pending || activity.NextJob < next) {
			next, pending = activity.NextJob, true
		}
		if pending {
			wake, working = next-wakeAhead, working || next < 2*wakeAhead
		}
	}
	s.used = s.used || err != nil || working || !r.live()
	return wake, r.idleness.observe(now, s, after)
}

// idle reports whether the suspension that doze has asked for is still right. A job may have begun its wait since.
func (r *running) idle() bool {
	wake, idle := r.look()
	return idle && r.idleness.wakesInTime(time.Now(), wake)
}

// doze asks the leader to suspend the instance whenever it has been idle for long enough.
func (w *worker) doze(r *running) {
	after := r.Spec().IdleAfter
	r.idleness.timers.begin(time.Now(), r.Spec().WakeAt.Sub(wallclock.Now()), r.Spec())
	for wait := time.Duration(0); after > 0 && timers.Sleep(r.ctx, wait) == nil; {
		wake, idle := r.look()
		if wait = after / idleLooks; idle {
			r.idleness.ask(time.Now(), wake)
			quiet, punctual := r.idleness.timers.at(time.Now().Add(wake))
			req := &v1.DozeRequest{Id: r.ID(), WakeAfterMs: wake.Milliseconds(), QuietMs: quiet.Milliseconds()}
			for _, left := range punctual {
				req.PunctualMs = append(req.PunctualMs, left.Milliseconds())
			}
			ctx, cancel := context.WithTimeout(w.ctx, transferTimeout(r.Status().Memory))
			_, err := w.control.Doze(ctx, connect.NewRequest(req))
			cancel()
			if err != nil {
				wait = max(after, 5*time.Second)
			}
		}
	}
}

// quietIfIdle is quiet for a suspension that any activity calls off. It looks
// again once no request can get in, so that none is cut short.
func (r *running) quietIfIdle(callOff context.CancelCauseFunc) {
	if r.idle() {
		r.quiet(false)
	}
	if !r.idle() {
		r.phase.Store(open)
		callOff(errNotIdle)
	}
}
