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

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/relay"
)

// DefaultStopTimeout is the shortest notice that clouds give, and Kubernetes' default.
const DefaultStopTimeout = 30 * time.Second

const (
	// A worker that is leaving waits at most firstSave for its actors to be saved before any moves. It keeps at most lastSave for those that are left.
	firstSave, lastSave = 5 * time.Second, 2 * time.Minute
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
		reply, err := w.lives.submit(ctx, &life.Order{Kind: life.Stop, ID: r.ID(), Epoch: r.epoch, Unasked: true})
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

// leave empties the worker within a time. It saves every actor, and then has the leader drain it. The actors that do not
// get moved, for want of time, a leader or room, are saved and given to nobody, so that they too lose nothing.
func (w *worker) leave(within time.Duration) {
	began := time.Now()
	slog.Info("the host is going away: draining", "actors", len(w.all()), "within", within)
	w.lives.tell(func(time.Duration) { w.lives.hurried = true })
	defer w.lives.tell(func(time.Duration) { w.lives.hurried = false }) // An instance that is left has outlived the deadline.
	w.saveAll(min(within/6, firstSave))
	w.leaving.Store(true)
	w.hurry()
	w.awaitMoves(began.Add(within - min(within/3, lastSave)))
	w.putAllAway(began.Add(max(within, stopPatience))) // To give up at the deadline would gain nothing.
	forwarding := func(f relay.Forwarded) bool { return f.Lost == "" }
	for time.Since(began) < min(within-time.Second, forwardPatience) && slices.ContainsFunc(w.relay.Forwarded(), forwarding) && timers.Sleep(w.ctx, leaveStep) == nil {
	}
	w.relay.ResetForwarded()
	slog.Info("drained", "took", time.Since(began), "unsaved", len(w.all()))
}

// saveAll has every actor saved, and waits for that for a time. So little is lost if the host goes before its deadline.
func (w *worker) saveAll(patience time.Duration) {
	ctx, saved := context.WithTimeout(w.ctx, patience)
	go func() {
		defer saved()
		w.forAll(func(r *running) { _, _ = r.Checkpoint(r.ctx, "") }) // Its handover tries again, and tells of a failure.
	}()
	<-ctx.Done()
}

// awaitMoves returns once the worker is drained, its drain stands still, or the time has come.
func (w *worker) awaitMoves(until time.Time) {
	fewest := len(w.all())
	for idle := time.Duration(0); idle < leavePatience && time.Now().Before(until) && !w.drained.Load() && timers.Sleep(w.ctx, leaveStep) == nil; {
		w.mu.Lock()
		census := w.lives.node.Census()
		if len(w.running) < fewest {
			fewest, idle = len(w.running), 0
		} else if census[life.HandingOver]+census[life.Suspending] == 0 {
			idle += leaveStep
		}
		w.mu.Unlock()
	}
}

// putAllAway returns once no instance is left, or the time has come. It waits for no move, as that needs the whole actor at its target.
func (w *worker) putAllAway(until time.Time) {
	ctx, cancel := context.WithDeadline(w.ctx, until)
	defer cancel()
	go func() {
		for timers.Sleep(ctx, leaveStep) == nil {
			w.lives.tell(func(time.Duration) { w.lives.node.CallOffMoves() })
		}
	}()
	for len(w.all()) > 0 && ctx.Err() == nil {
		w.forAll(func(r *running) { w.putAway(ctx, r) })
		_ = timers.Sleep(ctx, leaveStep)
	}
}

// awaitStop returns once asked has ended and the actors are ready for the worker's end, or once the worker has failed.
func (w *worker) awaitStop(asked context.Context) {
	select {
	case <-w.Notice:
		w.leave(cmp.Or(w.StopTimeout, DefaultStopTimeout))
		_ = chans.Await(asked, w.ctx.Done()) // Either ends the wait.
	case <-asked.Done():
		switch {
		case w.DrainOnStop:
			w.leave(cmp.Or(w.StopTimeout, DefaultStopTimeout))
		case w.ShuttingDown != nil && w.ShuttingDown():
			w.leave(cmp.Or(w.StopTimeout, stopPatience))
		default:
			w.settle()
		}
	case <-w.ctx.Done():
	}
	if asked.Err() != nil { // Gateways hold new requests for the next worker, which carries on with those under way.
		w.forAll(func(r *running) { r.quiet(true) })
	}
}
