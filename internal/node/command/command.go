// Package command keeps the commands that users run inside an actor, with their output.
//
// Each command has a log, which is saved with the actor's cuts. It holds the newest
// output and, between that, notes from which all that is known of the command can be
// rebuilt. Readers take nothing from it, so they can come back for what they missed.
//
// Lock order: Set.serving, Set.starting, the engine's pause, Set.mu, Command.mu.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

const (
	// A log keeps logLimit bytes. A command that waits for its reader gets at most
	// maxAhead past it; the rest is for what was sent and may not have arrived.
	journalLimit, maxAhead = 22 << 20, 4 << 20
	// A full note is written after this many bytes of log.
	noteEvery = 256 << 10
	// grace is how long a command waits for an owner who has left before it goes on or lets other readers
	// take it further, and how long a background command waits for another reader who takes nothing.
	grace = 10 * time.Second
)

// ErrRemoved ends the calls on a command that was removed.
var ErrRemoved = errors.New("the command has been removed")

// A Process is a running command, as the engine has it. The functions that its
// methods take are called before any cut can fall.
type Process interface {
	ID() string
	Pid() pidns.ActorPID
	TTY() bool
	Through(engine.Conduit)
	ReadOutput(ctx context.Context, p []byte, deliver func(n int, stderr bool) error) error
	ReadAllOutput(ctx context.Context, p []byte, deliver func(n int, stderr bool) error) error
	KillFirst() error
	WriteInputNoting(ctx context.Context, p []byte, wrote func(n int)) (int, error)
	CloseInput() error
	Resize(rows, cols uint16) error
	SignalGroup(sig syscall.Signal, note func(sent bool) error) error
	Wait(ctx context.Context) (int, error)
	Forget() error
	Retire() error
}

// Info is what never changes about a command.
type Info struct {
	ID string
	// Args may be cut short.
	Args            []string
	Pid             int
	TTY, Background bool
	// Started is in Unix nanoseconds, and right to a millisecond. The rest is from [tally.stamp].
	Started int64
	// Request is the hash of the request id that started it, if one did.
	Request []byte `cbor:",omitempty"`
	// Ephemeral is as in Spec.
	Ephemeral bool `cbor:",omitempty"`
	// AllOutput is as in Spec.
	AllOutput bool `cbor:",omitempty"`
	// Due, if not 0, is the end of its timeout by [Config.Clock].
	Due time.Duration `cbor:",omitempty"`
	// Digest is that of its Spec, unless an earlier release has started it.
	Digest []byte `cbor:",omitempty"`
	// Intent is set if it stages a change to files.
	Intent *Intent `cbor:"Undo,omitempty"`
}

// A note is a command's state at one place of its log.
type note struct {
	// Info is left out of most notes.
	Info  *Info `cbor:",omitempty"`
	Epoch uint64
	At    position
	Input uint64
	// InputInDoubt says that the command may have taken more than Input.
	InputInDoubt bool `cbor:",omitempty"`
	// InputEnded says that it may have read the end of its input.
	InputEnded bool `cbor:",omitempty"`
	// Tail is the end of Input, if that was given by its place.
	Tail []byte `cbor:",omitempty"`
	// Writing is the request that is giving input, and Writes are some of those that have.
	Writing *written  `cbor:",omitempty"`
	Writes  []written `cbor:",omitempty"`
	// Forgotten is the part of the command's sieve that begins at ForgottenAt.
	Forgotten   []byte `cbor:",omitempty"`
	ForgottenAt int    `cbor:",omitempty"`
	// Named says that the note's worker records requests. Unnamed is the Input when one that does not last had the command.
	Named   bool
	Unnamed uint64 `cbor:",omitempty"`
	// Sent is the furthest that a reader who sets the pace has come, and SentTo the log's offset there.
	Sent   position
	SentTo int64
	// Confirmed, if not nil, is where a reader that confirms what arrives has got to, short of Sent.
	Confirmed *position `cbor:",omitempty"`
	Taken     taking    `cbor:",omitzero"`
	Exit      *int      `cbor:",omitempty"`
	// Ended is when Exit was set, in Unix nanoseconds, and later than every start before. Release 7 kept none.
	Ended int64 `cbor:",omitempty"`
	// Delivered says that such a reader has come to the exit code.
	Delivered bool `cbor:",omitempty"`
	// Owned says that a background command has had an owner, and has not given up waiting for one.
	Owned bool `cbor:",omitempty"`
}

// A Command is one that runs or has ended. Goroutines may share it.
type Command struct {
	Info
	set     *Set
	journal *outlog.Log
	process Process // nil if it had ended before the set was opened
	ctx     context.Context
	cancel  context.CancelCauseFunc
	writing chan struct{} // holds a value during a write
	// unkilled ends with ctx, or once the command has been killed. It then waits for no process that it has left behind.
	unkilled context.Context
	killed   context.CancelFunc
	// unsure says that its worker was killed in starting it. Set.starting guards it.
	unsure bool
	// unborn says that it has never run, so that its request has not been served.
	unborn atomic.Bool

	mu        sync.Mutex // guards the rest, and orders appends to the log
	now       note
	fullNote  int64 // where the last note with Info was
	listed    int64 // where the writes were last listed
	unnoted   bool  // Sent, Confirmed or Owned has changed since the last note
	held      bool  // the actor's last cut here has been taken; changes need Set.mu too
	readers   int
	owners    int           // among the readers
	unread    time.Time     // since when it has had no reader here
	unowned   time.Time     // and no owner
	moved     time.Time     // when a reader last came, or took Sent further; zero once it has left them behind
	writes    []written     // oldest first
	forgotten sieve         // the repeated writes that have left those
	tail      []byte        // the end of the input that has been given by its place
	cuts      []cutEnd      // oldest first
	changed   chan struct{} // closed and replaced at each change
	// unreachable says that no reader can come yet.
	unreachable bool
}

// Status returns the bytes of input that the command has taken, and its exit code once it has ended.
func (c *Command) Status() (input uint64, exit *int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.now.Input, c.now.Exit
}

// StartTime returns when the command was started.
func (i Info) StartTime() time.Time { return time.Unix(0, i.Started) }

func (c *Command) wakeLocked() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// await returns with c.mu held once ready holds, or without it after an error.
func (c *Command) await(ctx context.Context, ready func() bool) error {
	for {
		c.mu.Lock()
		if ready() {
			return nil
		}
		changed := c.changed
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// awaitUntil is await, but looks again at the time that ready gives, if that is yet to come.
func (c *Command) awaitUntil(ctx context.Context, ready func() (bool, time.Time)) error {
	var timer *time.Timer
	stop := func() {
		if timer != nil {
			timer.Stop()
		}
	}
	defer stop()
	return c.await(ctx, func() bool {
		stop()
		now := time.Now()
		ok, again := ready()
		if !ok && again.After(now) {
			timer = time.AfterFunc(again.Sub(now), func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.wakeLocked()
			})
		}
		return ok
	})
}

// bound returns a context that also ends with the command's removal or its set.
func (c *Command) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.ctx, func() { cancel(context.Cause(c.ctx)) })
	return ctx, func() { stop(); cancel(nil) }
}

func (c *Command) noteLocked() {
	n, end := c.now, c.journal.End()
	if end-c.listed >= listEvery {
		for part := range slices.Chunk(c.writes, listedWrites) {
			n.Writes = part
			c.appendNote(n)
		}
		n.Writes, c.listed = nil, end
		for at := 0; at < len(c.forgotten); at += sievePart {
			part := n
			part.Forgotten, part.ForgottenAt = c.forgotten[at:][:sievePart], at
			c.appendNote(part)
		}
	}
	if end == 0 || end-c.fullNote >= noteEvery {
		n.Info, c.fullNote = &c.Info, end
	}
	c.appendNote(n)
	c.unnoted = false
	c.wakeLocked()
}

func (c *Command) appendNote(n note) {
	n.Named, n.Tail = true, last(c.tail, notedTail)
	data, err := cbor.Marshal(n)
	if err == nil {
		err = c.journal.Append(outlog.System, data)
	}
	c.check(err)
}

// check fails the set if the log has, so that no generation lacks output.
func (c *Command) check(err error) {
	if err != nil && c.ctx.Err() == nil {
		c.set.config.Fail(fmt.Errorf("keep the output of command %s: %w", c.ID, err))
	}
}

// learn brings the command's state up to the next record of its log.
func (c *Command) learn(r outlog.Record) error {
	if r.Stream != outlog.System {
		c.now.At[index(r.Stream)].add(r.Data)
		return nil
	}
	n, err := decodeNote(r.Data)
	if n.Info != nil {
		c.Info, c.fullNote, n.Info = *n.Info, r.Offset, nil
	}
	c.forgotten.merge(n.ForgottenAt, n.Forgotten...)
	n.Forgotten, n.ForgottenAt = nil, 0
	for _, w := range n.Writes {
		c.rememberLocked(w)
	}
	if n.Writes = nil; n.Writing != nil {
		c.rememberLocked(*n.Writing)
	}
	if !n.Named {
		n.Unnamed = n.Input
	}
	c.now, c.tail = n, n.Tail
	return err
}

func decodeNote(data []byte) (n note, err error) {
	err = cbor.Unmarshal(data, &n)
	return n, err
}

// keep copies the output to the log, and then records the exit code.
func (c *Command) keep() {
	if c.Due > 0 {
		defer time.AfterFunc(c.Due-c.set.config.Clock(), c.timeOut).Stop()
	}
	code, err := c.copyOutput()
	if err == nil && code == exitKilled {
		c.finishKilled()
	}
	// A process that was ended with its instance lives on in the next.
	if err != nil || c.ctx.Err() != nil {
		c.check(err)
		return
	}
	var ended int64
	c.set.withTally(func(t *tally) { // Before any caller can have the exit code.
		t.count(c.Info)
		ended = max(time.Now().UnixNano(), t.Now.Started+1)
	})
	c.mu.Lock()
	c.now.Exit, c.now.Ended = &code, ended
	c.noteLocked()
	c.mu.Unlock()
	c.set.retire(c)
}

func (c *Command) copyOutput() (exit int, _ error) {
	buf := make([]byte, 64<<10)
	deliver := func(n int, stderr bool) error {
		stream := streamOf(stderr)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.check(c.journal.Append(stream, buf[:n]))
		c.now.At[index(stream)].add(buf[:n])
		if c.journal.End()-c.fullNote >= noteEvery {
			c.noteLocked()
		}
		c.wakeLocked()
		return nil
	}
	for {
		if err := c.awaitUntil(c.ctx, c.roomLocked); err != nil {
			return 0, err
		}
		c.mu.Unlock()
		if err := c.readOutput(buf, deliver); errors.Is(err, io.EOF) {
			return c.process.Wait(c.ctx)
		} else if err != nil {
			return 0, err
		}
	}
}

func (c *Command) readOutput(buf []byte, deliver func(n int, stderr bool) error) error {
	if c.AllOutput && !c.TTY && c.unkilled.Err() == nil {
		if err := c.process.ReadAllOutput(c.unkilled, buf, deliver); err == nil || c.unkilled.Err() == nil {
			return err
		}
	}
	return c.process.ReadOutput(c.ctx, buf, deliver)
}

// roomLocked reports whether the command may write more and, if not, when time alone changes that.
func (c *Command) roomLocked() (bool, time.Time) {
	switch {
	case c.journal.End()-c.now.SentTo < maxAhead:
		return true, time.Time{}
	case !c.Background || c.owners > 0:
		return false, time.Time{}
	case c.now.Owned && c.sinceLocked(c.unowned) < grace:
		return false, c.unowned.Add(grace)
	case c.now.Owned: // An onlooker has its full time from now.
		c.now.Owned, c.unnoted, c.moved = false, true, time.Now()
	}
	if c.readers > 0 && time.Since(c.moved) < grace {
		return false, c.moved.Add(grace)
	}
	c.moved = time.Time{}
	return true, time.Time{}
}

// CloseInput ends the command's input.
func (c *Command) CloseInput() error {
	c.mu.Lock()
	if !c.now.InputEnded && c.now.Exit == nil { // The note comes first, so that no cut has the end without it.
		c.now.InputEnded = true
		c.noteLocked()
	}
	c.mu.Unlock()
	return c.whileRunning(Process.CloseInput)
}

// Resize sets the size of the command's terminal, if it has one.
func (c *Command) Resize(rows, cols uint16) error {
	return c.whileRunning(func(p Process) error { return p.Resize(rows, cols) })
}

// whileRunning does nothing, and does not fail, once the command has ended.
func (c *Command) whileRunning(do func(Process) error) (err error) {
	if _, exit := c.Status(); exit == nil {
		err = do(c.process)
	}
	if _, exit := c.Status(); exit != nil {
		return nil
	}
	return err
}
