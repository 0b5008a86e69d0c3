package actor

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// heldUpload bounds how long an actor stays stopped for a last cut of which the store takes nothing.
const heldUpload = time.Minute

// ErrCommitted, as the cause of its context's end, tells [Instance.Commit] that another has made its swap.
var ErrCommitted = errors.New("another has committed the last cut")

// A departure is a last cut, a fence or an exit under way. It has the instance's machine to itself, so no other cut is taken.
type departure struct {
	// last is set once a cut has stopped the actor.
	last *lastCut
}

// An unsentMark has the bytes that an instance had stored when the last round of its handover ended. The zero value is before the first.
// Routine commits go on while a slow target warms, and what they store is not sent to that target. It must fetch that too before it runs the actor.
type unsentMark struct {
	set    bool
	stored uint64
}

// since returns what has been stored after the mark, given all that the instance has stored.
func (m unsentMark) since(stored uint64) uint64 {
	if !m.set {
		return 0
	}
	return stored - m.stored
}

// A lastCut is a checkpoint that keeps its actor stopped, and waits between its upload and its commit.
type lastCut struct {
	// quiet is called just before the actor stops.
	quiet func()
	// readable gets the generation that the cut would be, once another worker can rebuild that.
	readable chan heads.Kept
	// held is closed once the cut can be committed. Until then, giveUp ends its job.
	held   chan struct{}
	giveUp context.CancelCauseFunc
	// committing bounds the commit, until endCommit says that another has made it.
	committing context.Context
	endCommit  context.CancelCauseFunc
	*submission
}

// awaitHeld returns once the cut can be committed, or why it cannot.
func (c *lastCut) awaitHeld(ctx context.Context) error {
	select {
	case <-c.held:
		return nil
	case <-c.done:
		return c.outcome.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// A submission is a job that the machine has been given.
type submission struct {
	// outcome is set once done is closed.
	outcome save.Outcome
	done    chan struct{}
}

// submit gives the machine a job. If ctx ends, so does a job that still waits.
// Waiting for an upload counts as the progress of ctx, since an upload that stands still ends by itself.
func (in *saver) submit(ctx context.Context, job *save.Job) *submission {
	s, outcome := &submission{done: make(chan struct{})}, make(chan save.Outcome, 1)
	job.Then = func(o save.Outcome) { outcome <- o }
	in.tell(func(m *save.Machine) { m.Submit(job) })
	in.submitted.Add(1)
	go func() {
		defer close(s.done)
		defer in.submitted.Add(-1)
		for ended := ctx.Done(); ; {
			select {
			case s.outcome = <-outcome:
				return
			case <-in.stopped:
				s.outcome.Err = in.Err()
				if len(outcome) > 0 {
					s.outcome = <-outcome
				}
				return
			case <-ended:
				ended = nil
				in.tell(func(m *save.Machine) { m.Cancel(job, context.Cause(ctx)) })
			case <-time.After(time.Second):
				if in.uploading.Load() {
					blob.Advanced(ctx)
				}
			}
		}
	}()
	return s
}

// await returns at the latest when ctx ends. A commit waits out an outage of the store, and a kill must not.
func (s *submission) await(ctx context.Context) error {
	if chans.Await(ctx, s.done) != nil {
		return context.Cause(ctx)
	}
	return s.outcome.Err
}

// endHandover abandons the last cut unless that was committed, and ends the slowing. If a departure has begun, it then calls resume,
// and lets other cuts begin.
func (in *Instance) endHandover(resume func() error) (err error) {
	d := in.departure
	in.unsent = unsentMark{}
	if d != nil && d.last != nil {
		d.last.giveUp(save.ErrCalledOff)
		_ = d.last.awaitHeld(context.Background()) // Only a cut that is held can be called off.
		in.tell((*save.Machine).CallOff)
		<-d.last.done
		d.last.endCommit(nil)
	}
	if in.unslow != nil {
		err = in.unslow()
		in.unslow = nil
	}
	if d == nil {
		return err
	}
	err = errors.Join(err, resume())
	in.tell((*save.Machine).Return)
	in.departure = nil
	return err
}

// flush returns once no cut or commit is under way, and the machine has departed. Precondition: in.departure is set.
func (in *Instance) flush(ctx context.Context) error {
	return in.submit(ctx, &save.Job{Purpose: save.Flush}).await(ctx)
}

// Round commits a checkpoint for a handover, outside the byte budget, and returns about how many bytes that has stored. The actor's other cuts go on,
// also after a Depart. After a round that is slowed, the actor stays slow until Thaw.
func (in *Instance) Round(ctx context.Context, slowed bool, beside ship.Beside) (uint64, error) {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if in.departure != nil {
		in.tell((*save.Machine).Return)
		in.departure = nil
	}
	if slowed && in.unslow == nil {
		in.unslow = in.tree.Slow()
	}
	var carried atomic.Uint64
	unsent := in.unsent.since(in.readStatus().StoredBytes)
	defer func() { in.unsent = unsentMark{true, in.readStatus().StoredBytes} }()
	err := in.submit(ctx, &save.Job{Purpose: save.Round, Caller: caller{ctx: ctx, target: beside, carried: &carried}}).await(ctx)
	if beside != nil && errors.Is(err, errNoCopyRoom) {
		return 0, nil // The last cut then has it all, and the target tries that.
	}
	return carried.Load() + unsent, err
}

// Depart returns once [Instance.Cut] can begin at once, with about how many bytes that would store, and the target lacks besides.
// The actor's other cuts go on until then, and from then on none is taken until Round or Thaw.
func (in *Instance) Depart(ctx context.Context) (uint64, error) {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	ctx, cancel = blob.WhileAdvancing(ctx, heldUpload)
	defer cancel()
	in.departure = &departure{}
	if err := in.flush(ctx); err != nil {
		return 0, err
	}
	return in.unstored(ctx) + in.unsent.since(in.readStatus().StoredBytes), nil
}

// Cut stops the actor and uploads all that it has done. It returns the generation that Commit would make of that, as soon as
// another worker can rebuild it. Quiet is called just before the actor stops, perhaps more than once. Whatever
// the outcome, the actor may stay stopped until Thaw. Precondition: Depart has just worked.
func (in *Instance) Cut(ctx context.Context, quiet func(), beside ship.Beside) (heads.Kept, error) {
	c := &lastCut{quiet: quiet, readable: make(chan heads.Kept, 1), held: make(chan struct{})}
	c.committing, c.endCommit = context.WithCancelCause(in.ctx)
	// The job goes on beside the target's rebuild, and so outlasts ctx.
	uploading, giveUp := context.WithCancelCause(in.ctx)
	c.giveUp = giveUp
	defer context.AfterFunc(ctx, func() { giveUp(context.Cause(ctx)) })()
	uploading, uploaded := blob.WhileAdvancing(uploading, heldUpload)
	c.submission = in.submit(uploading, &save.Job{Purpose: save.Last, Caller: caller{ctx: uploading, target: beside, last: c}, Held: func(heads.Kept) {
		uploaded()
		close(c.held)
	}})
	select {
	case kept := <-c.readable:
		in.departure.last = c
		return kept, nil
	case <-c.done:
		giveUp(nil)
		c.endCommit(nil)
		return heads.Kept{}, c.outcome.Err
	}
}

// Fence takes the instance's lease away, so that it stays frozen and cut off even if the worker dies.
// After a Cut, it fails unless that cut holds all that the actor has done, and can be committed.
func (in *Instance) Fence(ctx context.Context) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if in.departure != nil && in.departure.last != nil {
		if err := in.departure.last.awaitHeld(ctx); err != nil {
			return err
		}
		if err := in.admit(""); err != nil {
			return err
		}
		return in.tree.CheckHeld()
	}
	in.departure = &departure{}
	began := make(chan struct{})
	in.tell(func(m *save.Machine) { m.Depart(func() { close(began) }) })
	if chans.Await(ctx, began) != nil {
		return context.Cause(ctx)
	}
	return in.admit("")
}

// Commit commits the Cut and gives the actor away in the same swap, or suspends it for the zero Owner.
// After an error other than [snapshot.ErrVoid] the swap may still land, so the instance must never be thawed. After [ErrCommitted] the head is zero.
func (in *Instance) Commit(ctx context.Context, to heads.Owner, accepts bool) (heads.Head, error) {
	c := in.departure.last
	in.tell(func(m *save.Machine) { m.HandOver(to, accepts) })
	select {
	case <-c.done:
	case <-ctx.Done():
		if err := context.Cause(ctx); !errors.Is(err, ErrCommitted) {
			return heads.Head{}, err
		}
		c.endCommit(ErrCommitted)
		<-c.done
	}
	return c.outcome.Head, c.outcome.Err
}
