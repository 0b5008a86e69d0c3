package worker

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// errGone makes a controller look for the actor again.
var errGone = rpc.Errorf(connect.CodeUnavailable, "the actor does not run on this worker")

// A running is an instance with what the worker keeps about it.
type running struct {
	Instance
	epoch uint64
	// browsed says that it is a throwaway copy of an actor's files, which is never cut.
	browsed bool
	// ctx ends once the instance runs no more, which may be before it is taken apart.
	ctx context.Context
	end context.CancelFunc
	// handedOver is set before ctx ends, if nothing was lost.
	handedOver atomic.Bool
	// endCommit is set once its last commit has begun.
	endCommit atomic.Pointer[context.CancelCauseFunc]
	// tenure is the lease that its head names, or nil until that is one of this process.
	tenure atomic.Pointer[tenure]
	// reprieved is until when it may act whatever that lease.
	reprieved atomic.Int64
	lastLoss  atomic.Pointer[v1.Loss]
	// described is set once its status and lastLoss are its head's. Those of a recovered instance are not known until then.
	described atomic.Bool
	usage     usage // Guarded by worker.mu.
	traffic
	idleness idleness
	// carry is what it was last told to carry. Only steps use it.
	carry *sockets.Carry

	// attached has the attachment of each command that has one.
	attached sync.Map
	// losses are those of its head, from its first thaw on.
	losses atomic.Pointer[[]heads.Loss]
}

func newRunning(ctx context.Context, in Instance) *running {
	s := in.Status()
	r := &running{
		Instance: in, epoch: s.Epoch,
		usage: usage{load: load{memory: s.Memory - s.Cached, extra: s.Extra, needs: s.Needs}, cpuTime: s.CPUTime, sampled: time.Now(), fed: time.Now()},
	}
	r.ctx, r.end = context.WithCancel(ctx)
	return r
}

// adopt lets calls find an instance that has been thawed, unless they can already.
func (w *worker) adopt(r *running) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running[r.ID()] != r {
		w.running[r.ID()] = r
		go w.doze(r)
	}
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
func (r *running) live() bool {
	return r != nil && r.ctx.Err() == nil && (r.tenure.Load().live() || int64(fence.Now()) < r.reprieved.Load())
}

// explain turns the failure of a call on an instance into errGone if the
// instance is ending or frozen, and otherwise gives it code. A lease is live a moment before its actors thaw.
func (r *running) explain(code connect.Code, err error) error {
	if !r.live() || r.Err() != nil || r.phase.Load() == cutting || errors.Is(err, heads.ErrFenced) || errors.Is(err, engine.ErrFrozen) {
		return errGone
	}
	if err == context.DeadlineExceeded || err == context.Canceled { //nolint:errorlint // Only the caller's own is bare. It is no verdict on the call.
		return err
	}
	return rpc.Errorf(code, "%s", text(err.Error()))
}

// text makes a message, which may quote an actor's file names, fit for the API's strings.
func text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }

// Carry tells the instance only of a change. A thaw that follows no last cut may come during a routine one.
func (r *running) Carry(c *sockets.Carry) {
	if r.carry != c {
		r.carry = c
		r.Instance.Carry(c)
	}
}
