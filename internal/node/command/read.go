package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

const maxEvent = 256 << 10

// eventBuffers lends each reader a buffer while it has output to pass on, so that one which waits holds none.
var eventBuffers pool.Pool[[]byte]

// An Event is a piece of output, or else a gap.
type Event struct {
	// Data is valid only during the call that gets the event.
	Data   []byte
	Stderr bool
	// Gap says why the output does not go on where it stopped.
	Gap string
	// Skipped is how many bytes a gap leaves out because they are no longer kept.
	Skipped uint64
	// Cursor is the place after the event.
	Cursor Cursor
}

// A Role says what a reader is to a command.
type Role bool

const (
	// An Owner has started the command or taken it over. The command never gets further ahead of it than its log reaches.
	Owner Role = true
	// An Onlooker sets the pace only of a command that has no owner, and may be left behind.
	Onlooker Role = false
)

// Unsent returns the place up to which a reader who set the pace has had the output.
// A repetition of the last request gets the same place, since none of what it was sent may have arrived.
func (c *Command) Unsent(request string) Cursor {
	c.mu.Lock()
	defer c.mu.Unlock()
	if hash := hashRequest(request); hash == nil || !bytes.Equal(hash, c.now.Taken.Request) {
		c.now.Taken = taking{Request: hash, At: c.hadLocked()} // Any note of a later Sent has it.
	}
	return Cursor{epoch: c.now.Epoch, at: c.now.Taken.At}
}

// A taking is where a request began to read that had no cursor.
type taking struct {
	Request []byte
	At      position
}

// Read passes the output after a cursor to emit, and returns the exit code.
//
// A failover takes a command back to before output that the reader has had. As long as
// the command writes the same again, the reader notices nothing. Otherwise it gets
// a gap, and then all that the command has written since it was restored.
func (c *Command) Read(ctx context.Context, role Role, from Cursor, emit func(Event) error) (exit int, err error) {
	return c.ReadThrough(ctx, role, from, Saving(func(context.Context) error { return nil }), emit)
}

// ReadThrough is Read, and shows only what a gate has let pass.
func (c *Command) ReadThrough(ctx context.Context, role Role, from Cursor, gate Gate, emit func(Event) error) (exit int, err error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	c.countReader(role, 1)
	defer c.countReader(role, -1)
	r := &reader{role: role, cursor: from}
	r.emit = func(e Event) error {
		if err := c.claim(ctx, r); err != nil {
			return err
		}
		return emit(e)
	}
	var savedEnd int64
	var savedCode *int
	await := func(offset int64) (err error) {
		savedEnd, savedCode, err = gate(ctx, c, offset)
		return err
	}
	take := func(record outlog.Record) error {
		if record.Stream != outlog.System && record.Offset >= savedEnd {
			if err := r.flush(); err != nil {
				return err
			}
			if err := await(record.Offset); err != nil {
				return err
			}
		}
		return r.take(record)
	}
	for {
		end, code := c.progress()
		buffer := eventBuffers.Get()
		r.pending.Data = (*buffer)[:0]
		err := c.journal.Follow(ctx, r.next, false, take)
		if err == nil {
			err = r.flush()
		}
		*buffer, r.pending.Data = r.pending.Data, nil
		eventBuffers.Put(buffer)
		if err == nil {
			err = c.claim(ctx, r)
		}
		switch {
		case err != nil:
		case r.ahead() && (code != nil || c.TTY): // A terminal's output follows input, which is undone too.
			err = r.rewind()
		case code != nil && savedCode == nil:
			err = await(end)
		case code != nil:
			c.deliver(r)
			return *code, nil
		default:
			err = c.awaitOutput(ctx, r, end)
		}
		if ctx.Err() != nil {
			return 0, context.Cause(ctx)
		} else if err != nil && !errors.Is(err, errRewound) {
			return 0, err
		}
	}
}

func (c *Command) progress() (end int64, exit *int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.journal.End(), c.now.Exit
}

// Hold counts as an owner who takes nothing, until ctx ends or the command is gone.
func (c *Command) Hold(ctx context.Context) error {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	c.countReader(Owner, 1)
	defer c.countReader(Owner, -1)
	<-ctx.Done()
	return context.Cause(ctx)
}

// pacesLocked reports whether the command may go on as r reads.
func (c *Command) pacesLocked(r *reader) bool {
	return r.role == Owner || c.owners == 0 && (c.Background && !c.now.Owned || c.sinceLocked(c.unowned) >= grace)
}

// deliver records that r has come to the exit code.
func (c *Command) deliver(r *reader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.Background && !c.now.Delivered && c.pacesLocked(r) {
		c.now.Delivered, c.unnoted = true, true
	}
}

func (c *Command) countReader(role Role, change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readers, c.unread = c.readers+change, time.Now()
	if role == Owner {
		c.owners, c.unowned = c.owners+change, c.unread
		if c.Background && !c.now.Owned && c.now.Exit == nil {
			c.now.Owned, c.unnoted = true, true
		}
	}
	if change > 0 {
		c.moved = c.unread
	}
	if c.unnoted && !c.held {
		c.noteLocked()
	}
	c.wakeLocked()
}

// claim records that r has come this far, which nobody may after the actor's last cut here.
func (c *Command) claim(ctx context.Context, r *reader) error {
	if err := c.await(ctx, func() bool { return !c.held }); err != nil {
		return err
	}
	defer c.mu.Unlock()
	if c.advancesLocked(r) {
		if !c.moved.IsZero() || c.journal.End()-r.next < maxAhead {
			c.moved = time.Now()
		}
		c.sendingLocked(r)
		c.unnoted = c.unnoted || c.now.Sent != r.at
		c.now.Sent, c.now.SentTo = r.at, r.next
		c.wakeLocked()
	}
	return nil
}

func (c *Command) advancesLocked(r *reader) bool {
	return r.next > c.now.SentTo && r.placed && c.pacesLocked(r)
}

// awaitOutput returns once the log has grown past end, or r may let it grow.
func (c *Command) awaitOutput(ctx context.Context, r *reader, end int64) error {
	if r.ahead() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, c.set.patience, errRewound)
		defer cancel()
	}
	err := c.awaitUntil(ctx, func() (bool, time.Time) { return c.journal.End() > end || c.advancesLocked(r), c.unowned.Add(grace) })
	if err == nil {
		c.mu.Unlock()
	} else if errors.Is(err, errRewound) {
		return r.rewind()
	}
	return err
}

// errRewound says that a reader starts again at the beginning of the log.
var errRewound = errors.New("rewound")

// A reader turns the records of a log into the events after a cursor.
type reader struct {
	role   Role
	cursor Cursor
	emit   func(Event) error

	next   int64    // on the log
	placed bool     // a note has told where next is in the outputs
	at     position // there
	epoch  uint64
	// restored is where the first epoch after the cursor's began, if that has been seen.
	restored *position
	differs  [2]bool
	pending  Event
}

// ahead reports whether the cursor covers output that the log has not shown yet.
func (r *reader) ahead() bool {
	return !r.at.covers(r.cursor.at)
}

func (r *reader) take(record outlog.Record) error {
	if page.Floor(uint64(record.Offset)) > page.Ceil(uint64(r.next)) {
		r.placed = false // The log has dropped what lay between.
	}
	var err error
	if record.Stream == outlog.System {
		err = r.takeNote(record.Data)
	} else if r.placed {
		err = r.takeOutput(index(record.Stream), record.Data)
	}
	if err == nil {
		r.next = record.Next
	}
	return err
}

func (r *reader) takeNote(data []byte) error {
	n, err := decodeNote(data)
	if err == nil && !r.placed {
		err = r.flush()
	}
	if err != nil {
		return err
	}
	if r.restored == nil && n.Epoch > r.cursor.epoch {
		r.restored = &n.At
		if r.cursor.branched && r.epoch != r.cursor.epoch { // The log lacks the cursor's epoch, so nothing says where the two part.
			r.restored = &position{}
		}
	}
	r.placed, r.at, r.epoch = true, n.At, n.Epoch
	var lost uint64
	for s, at := range r.at {
		if had := &r.cursor.at[s]; had.Len < at.Len {
			lost, *had = lost+at.Len-had.Len, at
		}
	}
	if lost == 0 {
		return nil
	}
	return r.emit(Event{Gap: fmt.Sprintf("skipped %d bytes of output that are no longer kept", lost), Skipped: lost, Cursor: r.cursor})
}

func (r *reader) takeOutput(s int, data []byte) error {
	at, had := &r.at[s], &r.cursor.at[s]
	if at.Len < had.Len {
		seen := min(had.Len-at.Len, uint64(len(data)))
		at.add(data[:seen])
		if data = data[seen:]; at.Len == had.Len && at.Sum != had.Sum {
			r.differs[s] = true
			return r.rewind()
		}
	}
	if len(data) == 0 {
		return nil
	}
	if r.pending.Stderr != (s == 1) || len(r.pending.Data) >= maxEvent {
		if err := r.flush(); err != nil {
			return err
		}
	}
	at.add(data)
	*had = *at
	if !r.ahead() {
		r.cursor.epoch, r.restored = r.epoch, nil
	}
	r.pending = Event{Data: append(r.pending.Data, data...), Stderr: s == 1, Cursor: r.cursor}
	return nil
}

func (r *reader) flush() error {
	e := r.pending
	if r.pending.Data = e.Data[:0]; len(e.Data) == 0 {
		return nil
	}
	return r.emit(e)
}

// rewind takes back to the restore each output that has not matched the cursor, and returns errRewound.
func (r *reader) rewind() error {
	if err := r.flush(); err != nil {
		return err
	}
	for s := range r.at {
		if had := &r.cursor.at[s]; r.differs[s] || had.Len > r.at[s].Len {
			if r.restored != nil && r.restored[s].Len < had.Len {
				*had = r.restored[s]
			} else {
				*had = prefix{}
			}
		}
	}
	*r = reader{role: r.role, cursor: r.cursor, emit: r.emit}
	if err := r.emit(Event{Gap: "the actor went back to an earlier state, and the command's output goes on from there", Cursor: r.cursor}); err != nil {
		return err
	}
	return errRewound
}
