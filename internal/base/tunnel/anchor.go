package tunnel

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// askStep is how often an anchor that has no room asks for a commit.
	askStep = 250 * time.Millisecond
	// salvagedFor is how long an actor has to read what was salvaged, unless it answers sooner.
	salvagedFor = 2 * time.Second
)

// An Anchor is the End of a stream at the node that outlives the actor's worker: an egress node or a gateway.
// If the worker asks, it retains the input until a commit covers that. Goroutines may share it.
type Anchor struct {
	far       End
	retention *Retention
	size      atomic.Int64
	// full asks for a commit, covered tells of one, and stirred of anything that may end a salvage.
	full, covered, stirred chan struct{}

	mu   sync.Mutex
	mode Mode
	// input ends where the far End's bytes begin.
	input replay
	// acked is how much input the present instance has, and offered how much any may have.
	acked, offered uint64
	// inputEnded and outputEnded say that the ends of those may have been passed on.
	inputEnded, outputEnded bool
	history                 History
	// passed is the most output that any verdict has found to have left. After a salvage Standing tells less.
	passed uint64
	// remains is set once the far End is closed.
	remains *remains
}

// The remains of a stream can only replay its input.
type remains struct {
	// delivered is how much output the actor is told has left.
	delivered uint64
	// severed says that the stream must end in a reset, and answered that the actor has sent more.
	severed, answered bool
}

// NewAnchor returns the anchor for a new stream. Close must follow.
func NewAnchor(far End, r *Retention) *Anchor {
	a := &Anchor{far: far, retention: r, full: make(chan struct{}, 1), covered: make(chan struct{}, 1), stirred: make(chan struct{}, 1)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.anchors[a] = true
	return a
}

// Close frees what is retained. No Run may be under way, nor follow.
func (a *Anchor) Close() {
	a.retention.mu.Lock()
	defer a.retention.mu.Unlock()
	delete(a.retention.anchors, a)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.dropLocked(a.input.end + 1)
}

// Mode returns what the worker has last asked for.
func (a *Anchor) Mode() Mode {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.mode
}

// Standing is final only while no Run is under way.
func (a *Anchor) Standing() Standing {
	_, passed := a.Offsets()
	a.mu.Lock()
	defer a.mu.Unlock()
	return Standing{Passed: passed + one(a.outputEnded), Retained: a.input.start, Offered: a.offered}
}

func one(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// Detach lets go of the far End, whose connection is over. No Run may be under way.
func (a *Anchor) Detach(orderly bool) {
	_, delivered := a.Offsets()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.remains == nil {
		a.takeLocked(a.offered) // The actor may have had more than it has acknowledged.
		a.limitLocked(a.input.end + one(a.input.end == a.offered))
		a.remains = &remains{delivered: delivered}
	}
	a.remains.severed = a.remains.severed || !orderly
}

// limitLocked takes back the input from an offset on, where its end counts as a byte.
func (a *Anchor) limitLocked(limit uint64) {
	if limit <= a.offered {
		a.offered, a.inputEnded = limit, false
	}
}

// Adopt judges the stream for a restored instance, and readies it for that one's Run. None may be under way.
// Unless the verdict is Continue, the caller must reset the far end.
func (a *Anchor) Adopt(c Claim) Verdict {
	s := a.Standing()
	verdict := Judge(c, s)
	if verdict == Salvage {
		a.Detach(false)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.acked = min(c.Read, a.input.end); verdict == Reset || a.remains == nil || !a.remains.severed {
		return verdict
	}
	if a.passed = max(a.passed, s.Passed); a.passed > c.Written {
		a.limitLocked(a.history.Before(c.Written))
	}
	if a.remains, a.outputEnded = (&remains{delivered: c.Kept, severed: true}), false; a.offered+one(a.inputEnded) <= c.Read {
		return Reset
	}
	return Salvage
}

// Doomed reports whether Adopt would now reset the stream, with nothing to salvage. It changes nothing, and a Run may be under way.
func (a *Anchor) Doomed(c Claim) bool {
	s := a.Standing()
	a.mu.Lock()
	defer a.mu.Unlock()
	verdict, salvaged := Judge(c, s), a.offered+one(a.inputEnded)
	if max(a.passed, s.Passed) > c.Written {
		salvaged = min(salvaged, a.history.Before(c.Written))
	}
	return verdict == Reset || verdict == Salvage && salvaged <= c.Read
}

// Rewind has the next Run offer all that is retained, for a worker that has judged the stream itself.
func (a *Anchor) Rewind() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.acked = a.input.start
}

func (a *Anchor) dropLocked(before uint64) {
	a.input.drop(before)
	a.resizedLocked()
}

func (a *Anchor) resizedLocked() {
	size := int64(len(a.input.blocks) * bufferSize)
	a.retention.add(int(size - a.size.Swap(size)))
}

// dropOldest forgets up to n bytes that the present instance has, and reports whether there were any.
func (a *Anchor) dropOldest(n uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	from := a.input.start
	a.dropLocked(min(from+n, a.acked))
	return a.input.start > from
}

// takeLocked moves input from the far End to the replay.
func (a *Anchor) takeLocked(to uint64) {
	if a.mode == Plain {
		return
	}
	a.input.extend(to, func(p []byte, offset uint64) int {
		n := a.far.Peek(p, offset)
		if a.far.Discard(offset+uint64(n)) != nil {
			return 0
		}
		return n
	})
	a.resizedLocked()
}

// Offsets implements End.
func (a *Anchor) Offsets() (kept, delivered uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.remains != nil {
		return a.acked, a.remains.delivered
	}
	_, delivered = a.far.Offsets()
	return a.acked, delivered
}

// Await implements End.
func (a *Anchor) Await(ctx context.Context, offset uint64) (uint64, error) {
	a.mu.Lock()
	replayed, detached, ended := min(a.input.end, a.offered), a.remains != nil, a.inputEnded
	a.mu.Unlock()
	switch {
	case offset < replayed:
		return replayed, nil
	case detached && ended:
		return replayed, io.EOF
	case detached:
		<-ctx.Done()
		return 0, context.Cause(ctx)
	}
	available, err := a.far.Await(ctx, offset)
	if err == nil {
		return available, a.awaitRoom(ctx)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.inputEnded = a.inputEnded || errors.Is(err, io.EOF)
	return available, err
}

// awaitRoom holds a durable stream back while its actor has too much retained.
func (a *Anchor) awaitRoom(ctx context.Context) error {
	for a.size.Load() > reserve && a.Mode() == Durable {
		if a.retention.exceeds(durableRetention / 2) {
			signal(a.full)
		}
		if !a.retention.exceeds(durableRetention) {
			break
		}
		select {
		case <-a.covered:
		case <-time.After(askStep):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// Peek implements End.
func (a *Anchor) Peek(p []byte, offset uint64) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if offset < a.input.end {
		return a.input.read(p, offset)
	}
	n := a.far.Peek(p, offset)
	a.offered = max(a.offered, offset+uint64(n))
	return n
}

// Discard implements End.
func (a *Anchor) Discard(offset uint64) error {
	mode, err := a.acknowledged(offset)
	if mode == Retained && a.retention.exceeds(usualRetention) {
		a.retention.trim()
	}
	return err
}

func (a *Anchor) acknowledged(offset uint64) (Mode, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if offset > a.offered {
		return a.mode, errors.New("the peer has bytes that were never sent")
	}
	if offset <= a.acked {
		return a.mode, nil
	}
	if a.acked = offset; a.remains != nil {
		signal(a.stirred)
		return a.mode, nil
	}
	if a.takeLocked(a.acked); a.mode != Plain && a.input.end >= a.acked {
		return a.mode, nil
	}
	a.dropLocked(a.acked)
	return a.mode, a.far.Discard(a.acked)
}

// Deliver implements End.
func (a *Anchor) Deliver(ctx context.Context, p []byte) error {
	if a.leaving(false) != nil {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	return a.far.Deliver(ctx, p)
}

// Finish implements End.
func (a *Anchor) Finish(ctx context.Context) error {
	switch r := a.leaving(true); {
	case r == nil:
		return a.far.Finish(ctx)
	case r.severed:
		<-ctx.Done()
		return context.Cause(ctx)
	}
	return nil
}

// leaving notes that output or its end is about to leave, or else returns the remains.
func (a *Anchor) leaving(end bool) *remains {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.remains != nil {
		a.remains.answered = a.remains.answered || !end
		signal(a.stirred)
		return new(*a.remains)
	}
	_, passed := a.far.Offsets()
	if !a.outputEnded {
		a.history.Leaving(passed, a.offered+one(a.inputEnded))
	}
	a.outputEnded = a.outputEnded || end
	return nil
}

// Flushed implements End.
func (a *Anchor) Flushed() { a.far.Flushed() }

func (a *Anchor) flags() byte { return flagAnchors }

func (a *Anchor) heard(flags byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.mode = modeOf(flags)
}

// awaitCover returns when the worker should be asked for a commit, or with the reset that ends a salvage.
func (a *Anchor) awaitCover(ctx context.Context, _ uint64) (uint64, error) {
	for replayed := timers.Never; ; {
		a.mu.Lock()
		if r := a.remains; r != nil && r.severed && a.acked >= a.offered {
			replayed = salvagedFor * time.Duration(one(!r.answered))
		}
		a.mu.Unlock()
		select {
		case <-a.full:
			return 0, nil
		case <-a.stirred:
		case <-time.After(replayed):
			return 0, ErrReset
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

func (a *Anchor) cover(read uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if read > a.input.start {
		a.dropLocked(min(read, a.acked))
		signal(a.covered)
	}
}
