package worker

import (
	"cmp"
	"context"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/relay"
)

const (
	// leavePatience is how long a worker that is leaving waits, with no handover under way, for its next actor to move.
	leavePatience = 10 * time.Second
	// forwardPatience is how long it then forwards their connections. Its unit gives it 15 minutes in all.
	forwardPatience = 10 * time.Minute
	// stopPatience is how long a worker that is told to stop goes on for the sake of its actors.
	stopPatience = 14 * time.Minute
	// crowdedPatience is how much of that it waits for a lull in their arrivals, before it turns them away.
	crowdedPatience = 3 * time.Minute
	// detachPatience is how long it then keeps its lease without serving. One that hangs must not hold its actors for ever.
	detachPatience = time.Minute
	// saveAgain spaces the attempts to save an actor at a shutdown.
	saveAgain = time.Second
	leaveStep = 50 * time.Millisecond
)

// SystemStopping reports whether systemd is shutting this host down.
func SystemStopping() bool {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	state, _ := exec.CommandContext(ctx, "systemctl", "is-system-running").Output() // It fails in every state but one.
	return strings.TrimSpace(string(state)) == "stopping"
}

// settle readies the actors for a restart, while the worker still serves them. One that is on its way here, or whose memory
// is not all loaded, would be lost. It waits for a moment without any, and refuses further ones only then, or if none comes.
func (w *worker) settle() {
	ctx, cancel := context.WithTimeout(w.ctx, stopPatience)
	defer cancel()
	var settled sync.Map
	for began := time.Now(); ; {
		w.forAll(func(r *running) {
			r.Settle(ctx)
			settled.Store(r, nil)
		})
		w.mu.Lock()
		calm := !w.lives.node.Expects()
		for _, r := range w.running {
			_, ok := settled.Load(r)
			calm = calm && ok
		}
		w.lives.closed = calm
		if time.Since(began) > crowdedPatience {
			w.lives.node.TurnAway()
		}
		w.mu.Unlock()
		if calm || timers.Sleep(ctx, leaveStep) != nil {
			return
		}
	}
}

// putAway saves an instance and gives it to nobody. It tries until the instance has ended, or ctx has.
func (w *worker) putAway(ctx context.Context, r *running) {
	var failure error
	for r.ctx.Err() == nil {
		if ctx.Err() != nil {
			slog.Error("an actor could not be saved, and will go back to its last generation", "actor", r.ID(), "error", cmp.Or(failure, ctx.Err()))
			return
		}
		reply, err := w.lives.submit(ctx, &life.Order{Kind: life.Stop, ID: r.ID(), Epoch: r.epoch})
		if err != nil || r.ctx.Err() != nil {
			continue
		}
		if failure == nil {
			slog.Warn("the shutdown waits for an actor that cannot be saved yet", "actor", r.ID(), "error", reply.Err)
		}
		failure = reply.Err
		_ = timers.Sleep(ctx, saveAgain)
	}
}

// leave has the leader drain this worker. The actors that do not get moved, for want of
// a leader or of room, are saved and given to nobody, so that they too lose nothing.
func (w *worker) leave() {
	fewest, began := len(w.all()), time.Now()
	slog.Info("the host is shutting down: draining", "actors", fewest)
	w.leaving.Store(true)
	w.hurry()
	for idle := time.Duration(0); idle < leavePatience && !w.drained.Load() && timers.Sleep(w.ctx, leaveStep) == nil; {
		w.mu.Lock()
		census := w.lives.node.Census()
		if len(w.running) < fewest {
			fewest, idle = len(w.running), 0
		} else if census[life.HandingOver]+census[life.Suspending] == 0 {
			idle += leaveStep
		}
		w.mu.Unlock()
	}
	ctx, cancel := context.WithDeadline(w.ctx, began.Add(stopPatience))
	defer cancel()
	for len(w.all()) > 0 && ctx.Err() == nil {
		w.forAll(func(r *running) { w.putAway(ctx, r) })
		_ = timers.Sleep(ctx, leaveStep)
	}
	forwarding := func(f relay.Forwarded) bool { return f.Lost == "" }
	for time.Since(began) < forwardPatience && slices.ContainsFunc(w.relay.Forwarded(), forwarding) && timers.Sleep(w.ctx, leaveStep) == nil {
	}
	w.relay.ResetForwarded()
}
