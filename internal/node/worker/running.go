package worker

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// errGone makes a controller look for the actor again.
var errGone = rpc.Errorf(connect.CodeUnavailable, "the actor does not run on this worker")

// A running is an instance with what the worker keeps about it.
type running struct {
	Instance
	epoch   uint64
	adopted time.Time
	// ctx ends once the instance runs no more, which may be before it is taken apart.
	ctx context.Context
	end context.CancelFunc
	// handedOver is set before ctx ends, if nothing was lost.
	handedOver atomic.Bool
	// cleared is closed once it has left the worker's table.
	cleared chan struct{}
	// tenure is the lease that its head names, or nil until that is one of this process.
	tenure atomic.Pointer[tenure]
	// claimed is the lease that a recovered instance's head names while it gets ready to commit again.
	claimed atomic.Pointer[tenure]
	usage   usage // Guarded by worker.mu.
	traffic
	idleness idleness
	// pieces holds a value for each piece of a reply that waits for a checkpoint.
	pieces chan struct{}

	// attached has the attachment of each command that has one.
	attached sync.Map
}

// adopt takes charge of an instance.
func (w *worker) adopt(in Instance, t *tenure) {
	s := in.Status()
	r := &running{
		Instance: in, epoch: s.Epoch, adopted: time.Now(), cleared: make(chan struct{}),
		usage: usage{memory: s.Memory, cpuTime: s.CPUTime, sampled: time.Now()}, pieces: make(chan struct{}, sharedPieces),
	}
	r.ctx, r.end = context.WithCancel(w.ctx)
	r.tenure.Store(t)
	w.mu.Lock()
	w.running[in.ID()] = r
	w.mu.Unlock()
	w.changed()
	go w.bind(r)
	go w.clear(r)
	go w.doze(r)
}

// bind moves an instance to each new lease of the worker. One that was taken over meanwhile ends.
func (w *worker) bind(r *running) {
	for r.ctx.Err() == nil {
		t := w.currentTenure()
		ctx, cancel := context.WithCancel(r.ctx)
		stop := context.AfterFunc(t.ctx, cancel)
		for t.lease != "" && r.tenure.Load() != t && ctx.Err() == nil {
			if err := w.rebind(ctx, r, t); err != nil {
				slog.Warn("cannot move an actor to the new lease", "actor", r.ID(), "error", err)
				_ = timers.Sleep(ctx, 500*time.Millisecond)
				continue
			}
			r.tenure.Store(t)
			w.changed()
		}
		<-ctx.Done()
		stop()
		cancel()
	}
}

// rebind reports a recovered instance as soon as its head names t. Its first Rebind reads a
// generation, and from a slow store that takes longer than the leader waits for a report.
func (w *worker) rebind(ctx context.Context, r *running, t *tenure) error {
	if r.tenure.Load() == nil && r.claimed.Load() != t {
		// Rebind meets any error again, and acts on it.
		if _, err := w.repo.Reclaim(ctx, r.ID(), r.epoch, w.owner(t)); err == nil {
			r.claimed.Store(t)
			w.changed()
		}
	}
	return r.Rebind(ctx, w.owner(t))
}

// clear takes an instance out of the table once it is done.
func (w *worker) clear(r *running) {
	defer close(r.cleared)
	select {
	case <-r.Done():
	case <-w.ctx.Done():
		return
	}
	err := r.Err()
	r.handedOver.Store(err == nil)
	r.end()
	slog.Info("instance ended", "actor", r.ID(), "epoch", r.epoch, "cause", err)
	w.mu.Lock()
	delete(w.running, r.ID())
	if _, exited := errors.AsType[*actor.ExitError](err); err == nil || exited || errors.Is(err, snapshot.ErrFenced) {
		delete(w.spent, r.ID())
	} else {
		w.spent[r.ID()] = r.epoch
	}
	w.mu.Unlock()
	w.changed()
}

// kill ends an instance, and returns once it has left the table.
func (r *running) kill() {
	if err := r.Kill(); err != nil {
		slog.Error("cannot end an instance", "actor", r.ID(), "error", err)
	}
	<-r.cleared
}

// forAll calls f on every instance at once.
func (w *worker) forAll(f func(*running)) {
	var wg sync.WaitGroup
	for _, r := range w.all() {
		wg.Go(func() { f(r) })
	}
	wg.Wait()
}

func (w *worker) find(id string) *running {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.running[id]
}

// live reports whether the instance may act and be heard at this instant. R may be nil.
func (r *running) live() bool { return r != nil && r.ctx.Err() == nil && r.tenure.Load().live() }

// explain turns the failure of a call on an instance into errGone if the
// instance is ending or frozen, and otherwise gives it code.
func (r *running) explain(code connect.Code, err error) error {
	if !r.live() || r.Err() != nil || r.phase.Load() == cutting || errors.Is(err, snapshot.ErrFenced) {
		return errGone
	}
	if err == context.DeadlineExceeded || err == context.Canceled { //nolint:errorlint // Only the caller's own is bare. It is no verdict on the call.
		return err
	}
	return rpc.Errorf(code, "%s", text(err.Error()))
}

// text makes a message, which may quote an actor's file names, fit for the API's strings.
func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }

// Checkpoint implements the API.
func (w *worker) Checkpoint(ctx context.Context, req *connect.Request[v1.CheckpointRequest]) (*connect.Response[v1.CheckpointResponse], error) {
	r := w.find(req.Msg.Name)
	if !r.live() {
		return nil, errGone
	}
	generation, err := r.Checkpoint(ctx, req.Msg.Label)
	if err != nil {
		return nil, r.explain(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(&v1.CheckpointResponse{Generation: generation, Epoch: r.epoch}), nil
}

// Logs implements the API.
func (w *worker) Logs(ctx context.Context, req *connect.Request[v1.LogsRequest], stream *connect.ServerStream[v1.Record]) error {
	return w.follow(ctx, req.Msg, stream, outlog.LogSpace, Instance.Logs)
}

// Events implements the API.
func (w *worker) Events(ctx context.Context, req *connect.Request[v1.LogsRequest], stream *connect.ServerStream[v1.Record]) error {
	return w.follow(ctx, req.Msg, stream, outlog.EventSpace, Instance.Events)
}

func (w *worker) follow(ctx context.Context, req *v1.LogsRequest, stream *connect.ServerStream[v1.Record], space string, of func(Instance) *outlog.Log) error {
	r := w.find(req.Name)
	if !r.live() {
		return errGone
	}
	if err := of(r.Instance).Follow(ctx, 0, req.Follow, wire.Records(space, req.After, stream.Send)); err != nil {
		return r.explain(connect.CodeInternal, err)
	}
	return nil
}
