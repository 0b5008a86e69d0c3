package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/snapshot"
)

// storeTimeout bounds a read or swap of a head, so that another worker gets its chance.
const storeTimeout = 5 * time.Second

// transferTimeout bounds a restore or a last save of so many bytes.
func transferTimeout(bytes int64) time.Duration {
	return time.Minute + time.Duration(bytes/(50<<20))*time.Second
}

// errStale means that the leader's knowledge is out of date.
var errStale = errors.New("stale")

// A turn is the one command that is under way for an actor.
type turn struct {
	cancel context.CancelFunc
	over   chan struct{}
}

// command runs do in the actor's turn, which it takes by force if preempt is
// set. Once begun, do outlives the call: a change of leader interrupts no restore.
func (w *worker) command(call context.Context, id string, preempt bool, do func(context.Context) (note string, err error)) (*connect.Response[v1.Outcome], error) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	mine := &turn{cancel, make(chan struct{})}
	defer close(mine.over)
	for {
		w.mu.Lock()
		other := w.turns[id]
		if other == nil {
			w.turns[id] = mine
		}
		w.mu.Unlock()
		if other == nil {
			break
		}
		if preempt {
			other.cancel()
		}
		select {
		case <-other.over:
		case <-call.Done():
			return nil, call.Err()
		}
	}
	note, err := do(ctx)

	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.turns, id)
	outcome := &v1.Outcome{Error: text(note), Report: w.reportLocked()}
	switch bad, isBad := errors.AsType[*actor.StartError](err); {
	case w.ctx.Err() != nil:
		return nil, errGone
	case errors.Is(err, errStale) || errors.Is(err, snapshot.ErrFenced):
		outcome.Result = v1.Outcome_RESULT_STALE
	case isBad:
		outcome.Result, outcome.Error = v1.Outcome_RESULT_BAD_COMMAND, text(bad.Error())
	case err != nil:
		outcome.Result, outcome.Error = v1.Outcome_RESULT_FAILED, text(err.Error())
	}
	return connect.NewResponse(outcome), nil
}

// Start implements the API.
func (w *worker) Start(call context.Context, req *connect.Request[v1.StartRequest]) (*connect.Response[v1.Outcome], error) {
	return w.command(call, req.Msg.Id, false, func(ctx context.Context) (string, error) { return "", w.start(ctx, req.Msg) })
}

func (w *worker) start(ctx context.Context, req *v1.StartRequest) error {
	if r := w.find(req.Id); r != nil {
		if r.epoch >= req.Epoch && r.ctx.Err() == nil {
			return errStale
		}
		r.kill() // The head has moved on from it.
	}
	// A crowd that shares a slow store would all run out of time together. A move has
	// its state here already, and its actor is stopped, so it does not queue.
	if !req.Handed {
		select {
		case w.coldStarts <- struct{}{}:
			defer func() { <-w.coldStarts }()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	t := w.currentTenure()
	if t.lease != req.Lease || !t.live() {
		return errStale
	}
	head, why, err := w.acquire(ctx, req, w.owner(t))
	if err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, transferTimeout(head.Spec.Memory))
	defer cancel()
	in, err := w.host.Start(starting, head, why)
	if err != nil {
		// If the head stays here, the leader asks again or closes the lease.
		_ = w.release(ctx, req.Id, head.Epoch, w.owner(t))
		return err
	}
	w.adopt(in, t)
	return nil
}

// acquire returns a head that names self, in an epoch that has never run.
func (w *worker) acquire(ctx context.Context, req *v1.StartRequest, self snapshot.Owner) (_ snapshot.Head, why actor.Occasion, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	head, err := w.repo.Head(ctx, req.Id)
	if err != nil {
		return head, why, err
	}
	if head.Token != req.HeadToken {
		return head, why, errStale
	}
	w.mu.Lock()
	unused := head.Owner == self && head.Epoch > w.spent[req.Id]
	w.mu.Unlock()
	if unused {
		return head, actor.Move, nil
	}
	if head.State == snapshot.Suspended {
		why = actor.Resume
	}
	head, err = w.repo.Claim(ctx, head, self)
	return head, why, err
}

// release gives up a head that has no instance here.
func (w *worker) release(ctx context.Context, id string, epoch uint64, self snapshot.Owner) error {
	w.mu.Lock()
	w.spent[id] = epoch // The swap may land after it has timed out.
	w.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err := w.repo.Takeover(ctx, id, self, snapshot.Owner{})
	if err == nil {
		w.mu.Lock()
		delete(w.spent, id)
		w.mu.Unlock()
	}
	return err
}

// Stop implements the API.
func (w *worker) Stop(call context.Context, req *connect.Request[v1.StopRequest]) (*connect.Response[v1.Outcome], error) {
	m := req.Msg
	kill := m.Mode == v1.StopRequest_MODE_KILL
	if r := w.find(m.Id); r != nil && kill {
		r.kill() // Also ends a handover that waits for the store.
	}
	return w.command(call, m.Id, kill, func(ctx context.Context) (string, error) {
		r := w.find(m.Id)
		switch {
		case kill && r != nil:
			r.kill()
			fallthrough
		case kill:
			w.mu.Lock()
			defer w.mu.Unlock()
			delete(w.spent, m.Id)
			return "", nil
		case r == nil || r.ctx.Err() != nil:
			return "", w.giveUp(ctx, m, r)
		case r.epoch != m.Epoch || !r.live():
			return "", errStale
		}
		err := w.handOver(ctx, r, m)
		if err == nil || m.Mode != v1.StopRequest_MODE_FORCE {
			return "", err
		}
		r.kill()
		return err.Error(), w.release(ctx, m.Id, r.epoch, w.owner(r.tenure.Load()))
	})
}

// giveUp releases the head of an actor that does not run here. R is its last instance, or nil.
func (w *worker) giveUp(ctx context.Context, req *v1.StopRequest, r *running) error {
	if r != nil {
		<-r.cleared
	}
	read, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	head, err := w.repo.Head(read, req.Id)
	if err != nil {
		return err
	}
	if self := w.owner(w.currentTenure()); head.Owner == self && head.Epoch == req.Epoch {
		return w.release(ctx, req.Id, head.Epoch, self)
	}
	return errStale
}

func (w *worker) handOver(ctx context.Context, r *running, req *v1.StopRequest) error {
	to := ownerOf(req.To)
	limit := transferTimeout(r.Status().Memory)
	if to != (snapshot.Owner{}) {
		limit *= 3 // A move also fetches the actor, and saves it in rounds.
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	ctx, callOff := context.WithCancelCause(ctx)
	defer callOff(nil)
	quiet := r.quiet
	if req.Mode == v1.StopRequest_MODE_IDLE {
		quiet = func() { r.quietIfIdle(callOff) }
	}
	if _, err := r.Handover(ctx, actor.Handover{To: to, Warm: w.warmer(req), Quiet: quiet}); err != nil {
		r.phase.Store(open)
		if _, exited := errors.AsType[*actor.ExitError](err); exited {
			return errStale
		}
		return fmt.Errorf("save: %w", err)
	}
	r.handedOver.Store(true)
	r.end()
	w.changed()
	if to == (snapshot.Owner{}) {
		<-r.cleared // The node may be about to stop.
	}
	return nil
}
