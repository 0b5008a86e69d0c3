package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// A command remembers the newest keptWrites requests that gave it input, and as many older ones that were repeated.
	// Repeated ones before those are in a sieve.
	// Since its log drops what is old, it lists them again after listEvery bytes, listedWrites to a note.
	keptWrites, listEvery, listedWrites = 1024, 4 << 20, 96
	// keptTail is how much of the input that was given by its place is kept, to tell a repetition from other input.
	// The next worker finds notedTail of it.
	keptTail, notedTail = 16 << 10, 64
)

var (
	// ErrInputClosed means that a command takes no more input.
	ErrInputClosed = errors.New("the command's input is closed")
	// ErrInputUndone means that a command lacks input which it had taken before a failover or rollback.
	ErrInputUndone = errors.New("the command lacks earlier input")
	// ErrInputDiffers refuses input for a place at which the command has taken other bytes.
	ErrInputDiffers = errors.New("the command has taken other input at that offset: give each write a request_id")
	// ErrInputOverlaps refuses a write that may be a repetition or another writer's.
	ErrInputOverlaps = errors.New("the command has taken input past that offset, which may be this write or another: give each write a request_id")
	// ErrInputForgotten refuses what may be the repetition of a request that is no longer remembered.
	ErrInputForgotten = errors.New("the command cannot tell whether this write has arrived before: check that, and give each write the latest stdin_offset as its offset")
	// ErrInputInDoubt refuses input that might be doubled.
	ErrInputInDoubt = errors.New("the process that gave the command input was killed, and how much arrived is not known: run the command again")
)

// Input is a piece of a command's input.
type Input struct {
	Data []byte
	// Request, if not empty, is a request id. The writes with the same give each byte of Data once.
	Request string
	// At, if not nil, is how much input the command must have taken. Without a
	// Request, as in an upload, it is also the place of Data, and what the command has already is left out.
	At *uint64
	// Exact says that Request stands for one attempt of a caller who gave none, so that no other input may lie past At.
	Exact bool
	// Fresh says that no worker has taken any of Data, and Repeated that one has had it. With neither, nobody knows.
	Fresh, Repeated bool
	// Reusable says that a repetition may come as Fresh.
	Reusable bool
	// Began, if not zero, is a time before which no worker had it.
	Began time.Time
}

// A written is the part of a request's data that a command has taken.
type written struct {
	_       struct{} `cbor:",toarray"`
	Request []byte
	Len     int
	// End is how much input the command had taken then.
	End uint64
	// Repeated says that another attempt at it may still be on its way, which nothing would tell from a new write.
	Repeated bool
	// seen is when this worker learned of it, which is not before it was taken.
	seen time.Time
}

func (c *Command) findLocked(request []byte) int {
	return slices.IndexFunc(c.writes, func(w written) bool { return bytes.Equal(w.Request, request) })
}

// rememberLocked makes w the newest of the writes.
func (c *Command) rememberLocked(w written) {
	if i := c.findLocked(w.Request); i >= 0 {
		c.writes = slices.Delete(c.writes, i, i+1)
	}
	w.seen = time.Now()
	c.writes = append(c.writes, w)
	if old := len(c.writes) - keptWrites - 1; old >= 0 && !c.writes[old].Repeated {
		c.writes = slices.Delete(c.writes, old, old+1)
	}
	if len(c.writes) > 2*keptWrites {
		c.forgotten.add(c.writes[0].Request)
		c.writes = c.writes[1:]
	}
}

// tookLocked records that the command has taken n more bytes, of the request in its note if there is one.
func (c *Command) tookLocked(n int) {
	c.now.Input, c.now.InputInDoubt = c.now.Input+uint64(n), false
	if w := c.now.Writing; w != nil {
		w.Len, w.End = w.Len+n, c.now.Input
		c.rememberLocked(*w)
	}
	c.noteLocked()
}

// Write gives the command input, and returns the part of the whole input that it has added, also after an error. Writes take turns.
func (c *Command) Write(ctx context.Context, in Input) (start, end uint64, err error) {
	ctx, cancel := c.bound(ctx)
	defer cancel()
	select {
	case c.writing <- struct{}{}:
		defer func() { <-c.writing }()
	case <-ctx.Done():
	}
	start, _ = c.Status()
	if ctx.Err() != nil {
		return start, start, context.Cause(ctx)
	}
	p, err := c.begin(in)
	if err != nil || len(p) == 0 {
		return start, start, err
	}
	rest := p
	n, err := c.process.WriteInputNoting(ctx, p, func(n int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if in.At != nil {
			c.tail = last(slices.Concat(c.tail, last(rest[:n], keptTail)), keptTail)
		} else {
			c.tail = nil
		}
		rest = rest[n:]
		c.tookLocked(n)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now.Writing = nil
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrInputInDoubt) {
		err = ErrInputClosed
	}
	return start, start + uint64(n), err
}

func last(p []byte, n int) []byte { return p[max(0, len(p)-n):] }

// begin returns the part of in that the command lacks, and has the notes name its request.
func (c *Command) begin(in Input) (p []byte, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A caller that times its attempts and does not number them may be repeating any.
	w := written{Request: hashRequest(in.Request), End: c.now.Input, Repeated: in.Repeated || in.Reusable || !in.Fresh && !in.Began.IsZero()}
	switch taken := c.now.Input; {
	case c.now.InputInDoubt && (!c.TTY || in.Repeated): // Other keys are never sent again.
		return nil, ErrInputInDoubt
	case in.At != nil && *in.At > taken:
		return nil, fmt.Errorf("%w: it has taken %d bytes, not %d", ErrInputUndone, taken, *in.At)
	case w.Request != nil:
		switch i := c.findLocked(w.Request); {
		case i >= 0:
			known := c.writes[i]
			if w.Len, w.Repeated = min(known.Len, len(in.Data)), w.Repeated || known.Repeated; w.Repeated != known.Repeated {
				known.Repeated, c.now.Writing = true, &known
				c.tookLocked(0)
				c.now.Writing = nil
			}
		case len(in.Data) == 0:
		case in.Exact && in.At != nil && *in.At < taken:
			// Only a worker of the previous release can have taken this write without recording it.
			w.Len = int(min(taken-*in.At, uint64(len(in.Data))))
			recorded := slices.ContainsFunc(c.writes, func(w written) bool { return w.End > *in.At })
			if !in.Repeated || recorded || len(c.tail) == 0 || !overlaps(c.tail, in.Data[:w.Len], taken-*in.At) {
				return nil, ErrInputOverlaps
			}
		case c.forgotten.mayHave(w.Request) && c.mayPrecedeLocked(in.At): // An attempt that was held up looks fresh and young.
			return nil, ErrInputForgotten
		case in.Fresh:
		case c.mayHaveForgottenLocked(in):
			return nil, ErrInputForgotten
		case in.At != nil && *in.At < c.now.Unnamed: // A worker that ignores requests has put it at that place.
			w.Len = int(min(c.now.Unnamed-*in.At, uint64(len(in.Data))))
		}
	case in.At != nil:
		w.Len = int(min(taken-*in.At, uint64(len(in.Data))))
		if !overlaps(c.tail, in.Data[:w.Len], taken-*in.At) {
			return nil, ErrInputDiffers
		}
	}
	if p = in.Data[w.Len:]; len(p) > 0 && c.now.Exit != nil {
		return nil, ErrInputClosed
	}
	if c.now.Writing = nil; w.Request != nil && len(p) > 0 {
		c.now.Writing = &w
	}
	return p, nil
}

// mayHaveForgottenLocked reports whether the command could have taken some of a request that it does not remember, at a place that is not known.
func (c *Command) mayHaveForgottenLocked(in Input) bool {
	if in.At == nil && in.Repeated && c.now.Unnamed > 0 || in.At != nil && !in.Repeated && *in.At < c.now.Unnamed {
		return true
	}
	return c.mayPrecedeLocked(in.At) && !c.writes[len(c.writes)-keptWrites].seen.Before(in.Began)
}

// mayPrecedeLocked reports whether a write with that offset, or none, could be older than the newest keptWrites.
func (c *Command) mayPrecedeLocked(at *uint64) bool {
	return len(c.writes) >= keptWrites && (at == nil || *at < c.writes[len(c.writes)-keptWrites].End)
}

// overlaps reports whether p, which begins so far before the end of tail, equals it where both have bytes.
func overlaps(tail, p []byte, before uint64) bool {
	if size := uint64(len(tail)); before > size {
		p, before = p[min(before-size, uint64(len(p))):], size
	}
	return bytes.HasPrefix(tail[len(tail)-int(before):], p)
}
