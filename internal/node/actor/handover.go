package actor

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// heldUpload bounds how long an actor stays stopped for a last cut of which the store takes nothing.
const heldUpload = time.Minute

var errCalledOff = errors.New("the handover was called off")

// ErrCommitted, as the cause of its context's end, tells [Instance.Commit] that another has made its swap.
var ErrCommitted = errors.New("another has committed the last cut")

// A Beside sends a pack straight to the target of a move. The store has it too, so it may fail in silence.
type Beside = func(ctx context.Context, key string, pack []byte)

// A departure is a handover or an exit under way. It has the instance's goroutine to itself, so no other cut is taken.
type departure struct {
	over chan struct{}
	// unslow is set once the actor has been slowed, and last once it has been stopped.
	unslow func() error
	last   *lastCut
	// rounds counts those whose commit is under way, which may outlast their call.
	rounds sync.WaitGroup
}

// A lastCut is a checkpoint that keeps its actor stopped, and waits between its upload and its commit.
type lastCut struct {
	// quiet is called just before the actor stops.
	quiet    func()
	uploaded chan heads.Kept
	// next takes the next owner, and is closed if there is none. Accepts is set before that.
	next    chan heads.Owner
	accepts bool
	// committing bounds the commit, until endCommit says that another has made it.
	committing context.Context
	endCommit  context.CancelCauseFunc
	// result is set once done is closed.
	result saved
	done   chan struct{}
}

// await offers the upload, and returns whom its commit is to name.
func (c *lastCut) await(upload *snapshot.Upload) (*heads.Owner, error) {
	c.uploaded <- upload.Kept()
	to, ok := <-c.next
	if !ok {
		return nil, errCalledOff
	}
	return &to, nil
}

// commit commits an upload, unless it is a last cut that another commits first. C may be nil.
func (c *lastCut) commit(ctx context.Context, writer *snapshot.Writer, upload *snapshot.Upload, opts snapshot.CommitOptions) (heads.Head, error) {
	if c == nil {
		return writer.Commit(ctx, upload, opts)
	}
	opts.Accepts = c.accepts
	head, err := writer.Commit(c.committing, upload, opts)
	if err != nil && errors.Is(context.Cause(c.committing), ErrCommitted) {
		return heads.Head{}, nil
	}
	return head, err
}

// depart begins a departure once the checkpoint under way is over, unless one has begun.
func (in *Instance) depart(ctx context.Context) error {
	if in.departure != nil {
		return nil
	}
	d := &departure{over: make(chan struct{})}
	select {
	case in.tasks <- func() { <-d.over }:
		in.departure = d
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// endDeparture abandons the last cut unless that was committed, calls then, and lets other cuts begin.
func (in *Instance) endDeparture(then func() error) (err error) {
	d := in.departure
	if d == nil {
		return nil
	}
	if d.last != nil {
		close(d.last.next)
		<-d.last.done
	}
	if d.unslow != nil {
		err = d.unslow()
	}
	err = errors.Join(err, then())
	go func() {
		d.rounds.Wait()
		close(d.over)
	}()
	in.departure = nil
	return err
}

// Round commits a checkpoint for a handover, outside the byte budget. After the first that is slowed, or finds the store
// up to date, no other cut is taken until Thaw.
func (in *Instance) Round(ctx context.Context, slowed bool, beside Beside) error {
	if err := in.round(ctx, slowed, beside); beside == nil || !errors.Is(err, errNoCopyRoom) {
		return err
	}
	return nil // The last cut then has it all, and the target tries that.
}

func (in *Instance) round(ctx context.Context, slowed bool, beside Beside) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if in.departure == nil && !slowed {
		if done, err := in.streamingRound(ctx, beside); done {
			return err
		}
	}
	if err := in.depart(ctx); err != nil {
		return err
	}
	if d := in.departure; slowed && d.unslow == nil {
		d.unslow = in.tree.Slow()
	}
	result := make(chan error, 1) // A commit waits out an outage of the store, and a kill must not.
	in.departure.rounds.Go(func() { result <- in.save(ctx, request{beside: beside}).err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Cut stops the actor and uploads all that it has done. It returns the generation that Commit would
// make of that. Quiet is called just before the actor stops, perhaps more than once. Whatever
// the outcome, the actor may stay stopped until Thaw.
func (in *Instance) Cut(ctx context.Context, quiet func(), beside Beside) (heads.Kept, error) {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if err := in.depart(ctx); err != nil {
		return heads.Kept{}, err
	}
	ctx, cancel = blob.WhileAdvancing(ctx, heldUpload)
	defer cancel()
	c := &lastCut{quiet: quiet, uploaded: make(chan heads.Kept), next: make(chan heads.Owner), done: make(chan struct{})}
	c.committing, c.endCommit = context.WithCancelCause(in.ctx)
	in.departure.last = c
	go func() {
		defer close(c.done)
		defer c.endCommit(nil)
		c.result = in.save(ctx, request{handover: c, beside: beside})
	}()
	select {
	case kept := <-c.uploaded:
		return kept, nil
	case <-c.done:
		in.departure.last = nil
		return heads.Kept{}, c.result.err
	}
}

// Fence takes the instance's lease away, so that it stays frozen and cut off even if the worker dies.
// After a Cut, it fails unless that cut holds all that the actor has done.
func (in *Instance) Fence(ctx context.Context) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if err := in.depart(ctx); err != nil {
		return err
	}
	if err := in.admit(""); err != nil || in.departure.last == nil {
		return err
	}
	return in.tree.CheckHeld()
}

// Commit commits the Cut and gives the actor away in the same swap, or suspends it for the zero Owner.
// After an error other than [snapshot.ErrVoid] the swap may still land, so the instance must never be thawed. After [ErrCommitted] the head is zero.
func (in *Instance) Commit(ctx context.Context, to heads.Owner, accepts bool) (heads.Head, error) {
	c := in.departure.last
	c.accepts = accepts
	c.next <- to
	select {
	case <-c.done:
	case <-ctx.Done():
		if err := context.Cause(ctx); !errors.Is(err, ErrCommitted) {
			return heads.Head{}, err
		}
		c.endCommit(ErrCommitted)
		<-c.done
	}
	return c.result.head, c.result.err
}
