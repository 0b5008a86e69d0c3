package worker

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// lives runs the state machine of a worker's instances: it feeds it events, and carries out its steps.
type lives struct {
	worker *worker
	peers  peers
	storm  *storm
	// stepping counts the steps under way.
	stepping sync.WaitGroup
	// rebuilds has the context of each rebuild under way, by actor. That ends once the rebuild stands still.
	rebuilds sync.Map

	// worker.mu guards the rest.
	node    *life.Node
	alarm   *time.Timer
	cancels map[*life.Step]context.CancelFunc
	callers map[*life.Order]chan<- life.Reply
	// built has every instance from its rebuild to its end, and so also the frozen ones.
	built map[string]*running
	// closed is set once the worker is about to stop, and takes on no further actor.
	closed bool
	// hurried is set while the worker expects its host to go away.
	hurried bool
}

func newLives(w *worker) *lives {
	l := &lives{
		worker: w, storm: newStorm(), peers: newPeers(w.Identity, w.Zone), node: life.New(w.Name, max(8, 2*runtime.GOMAXPROCS(0))),
		cancels: map[*life.Step]context.CancelFunc{}, callers: map[*life.Order]chan<- life.Reply{}, built: map[string]*running{},
	}
	l.node.Room, l.node.DiskRoom = l.room, func() int64 { return w.host.DiskForRestores() }
	l.node.SwapRoom = func() int64 { return w.memory.Load().swap }
	l.alarm = time.AfterFunc(timers.Never, func() { l.tell(func(time.Duration) {}) })
	return l
}

// tell passes events to the machine, and begins what follows from them.
func (l *lives) tell(events func(now time.Duration)) {
	w := l.worker
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() != nil {
		return // What the stop does to steps is no news. The next worker finds things as they are.
	}
	now := fence.Now()
	events(now)
	ready := l.node.Ready(now)
	for id, r := range l.built {
		r.Hurry(l.hurried || l.node.IsForced(id))
	}
	for _, p := range ready.Reprieves {
		w.reprieve(l.built[p.ID], p)
	}
	for _, s := range ready.Steps {
		ctx, cancel := context.WithCancel(w.ctx)
		l.cancels[s] = cancel
		r := l.built[s.ID]
		l.stepping.Go(func() {
			result := l.step(ctx, s, r)
			cancel()
			l.tell(func(now time.Duration) {
				delete(l.cancels, s)
				l.node.Done(now, s, result)
			})
		})
	}
	for _, s := range ready.Canceled {
		l.cancels[s]()
	}
	told := false // In a failover the answer itself is the leader's news.
	for _, reply := range ready.Replies {
		if o, caller := reply.Order, l.callers[reply.Order]; caller != nil {
			caller <- reply
			delete(l.callers, o)
			told = told || o.Failover || o.Kind == life.Prepare && o.Cut.Generation == 0
		}
	}
	if ready.Changed {
		if w.version++; !told {
			w.hurry()
		}
	}
	l.alarm.Reset(l.node.Next() - now)
}

// submit returns the reply to an order. Once begun, the order outlives the call.
func (l *lives) submit(call context.Context, o *life.Order) (life.Reply, error) {
	replies := make(chan life.Reply, 1)
	l.tell(func(now time.Duration) {
		if !l.closed || !o.Brings() { // Otherwise the stop ends the call.
			l.callers[o] = replies
			l.node.Submit(now, o)
		}
	})
	select {
	case reply := <-replies:
		return reply, nil
	case <-l.worker.ctx.Done():
		return life.Reply{}, errGone
	case <-call.Done():
		l.tell(func(time.Duration) {
			delete(l.callers, o)
			l.node.Withdraw(o)
		})
		return life.Reply{}, call.Err()
	}
}

// setLease passes on the worker's lease and its deadline.
func (l *lives) setLease(id string, deadline time.Duration) {
	l.tell(func(now time.Duration) { l.node.SetLease(now, id, deadline) })
	l.tellStopped(func(now time.Duration) { l.node.Prolong(now, id, deadline) })
}

// vouched passes on a grant from a leader that heeds the kept actors.
func (l *lives) vouched(a lease.Attempt, kept []string) {
	event := func(now time.Duration) { l.node.Vouched(now, a.Sent, a.Lease, kept) }
	l.tell(event)
	l.tellStopped(event)
}

// tellStopped passes a grant to the machine of a worker that is stopping, whose kept actors must last until the next one has found them.
func (l *lives) tellStopped(grant func(now time.Duration)) {
	w := l.worker
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() == nil {
		return
	}
	grant(fence.Now())
	for _, p := range l.node.Reprieves() {
		if err := w.host.Reprieve(p.ID, p.Until); err != nil {
			slog.Warn("cannot extend the fence", "actor", p.ID, "error", err)
		}
	}
}

// room returns the memory for a further actor. The worker's setting does not limit its only one,
// which may have grown past it while it ran, and could otherwise never run again.
func (l *lives) room() int64 {
	m := l.worker.memory.Load()
	if len(l.built) == 0 && maps.Equal(l.node.Census(), map[life.State]int{life.Starting: 1}) {
		return m.available
	}
	return m.free
}

// recovered takes charge of an instance that the last worker has left.
func (l *lives) recovered(in Instance) {
	r := l.add(in, format.Footprint{})
	l.worker.adopt(r)
	remotes, bereft := l.worker.relay.Bereft(in.ID(), r.epoch)
	durable := in.Spec().DurableConnections
	if !durable { // Any of those may have been closed with bytes unsent.
		for _, remote := range remotes {
			r.Strand(remote)
		}
	}
	l.tell(func(now time.Duration) {
		l.node.Recovered(now, in.ID(), r.epoch, l.worker.host.Deadline(in.ID()))
		if durable && bereft { // Their anchors wait, and its last generation still has them.
			l.node.Broke(now, in.ID(), errors.New("its durable connections were lost with stet-sockets"))
		}
	})
	go l.watch(r)
}

// add takes an instance that will have that size once it is loaded.
func (l *lives) add(in Instance, size format.Footprint) *running {
	w := l.worker
	r := newRunning(w.ctx, in)
	r.usage.expect(size.Memory)
	r.usage.cold = min(size.Cold(), w.reclaimer.Room())
	w.connect(r)
	w.mu.Lock()
	defer w.mu.Unlock()
	l.built[in.ID()] = r
	return r
}

// tellOf is tell for an event of an instance, which counts only while that is the actor's.
func (l *lives) tellOf(r *running, event func(now time.Duration)) {
	l.tell(func(now time.Duration) {
		if l.built[r.ID()] == r {
			event(now)
		}
	})
}

// watch tells the machine what an instance does of its own accord.
func (l *lives) watch(r *running) {
	for {
		select {
		case code := <-r.Exited():
			l.tellOf(r, func(now time.Duration) { l.node.Exited(now, r.ID(), code) })
		case <-r.Done():
			l.tellOf(r, func(now time.Duration) { l.node.Broke(now, r.ID(), r.Err()) })
			return
		case <-l.worker.ctx.Done():
			return
		}
	}
}

// end removes an instance. R is nil if none was built.
func (l *lives) end(r *running, cause error) {
	if r == nil {
		return
	}
	if errors.Is(cause, life.ErrForcedOut) {
		l.setFilesAside(r)
	} else if errors.Is(cause, life.ErrKilled) && r.live() {
		r.Commands().LiftHolds()
	}
	r.End(cause)
	r.connections.End(mayFailOver(cause))
	r.end()
	slog.Info("instance ended", "actor", r.ID(), "epoch", r.epoch, "cause", cause)
	w := l.worker
	defer w.resampleMemory() // The next order may want its room.
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(l.built, r.ID())
	delete(w.running, r.ID())
}

// kill ends an instance, and returns once it is gone.
func (l *lives) kill(r *running) {
	_, _ = l.submit(l.worker.ctx, &life.Order{Kind: life.Kill, ID: r.ID()}) // It fails only as the worker stops.
}

// wait returns once the worker has stopped and no step is under way.
func (l *lives) wait() {
	<-l.worker.ctx.Done()
	l.worker.mu.Lock() // No step begins after this.
	l.alarm.Stop()
	l.worker.mu.Unlock()
	l.stepping.Wait()
	l.peers.Calls.CloseIdleConnections()
	l.peers.Bulk.CloseIdleConnections()
}
