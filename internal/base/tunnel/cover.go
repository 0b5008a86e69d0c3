package tunnel

import (
	"context"
	"sync/atomic"
)

// A Mode is what a worker asks of a stream's [Anchor].
type Mode byte

const (
	// Plain input is forgotten once the worker has it.
	Plain Mode = 0
	// Retained input is kept until a commit covers it, unless that takes too much room.
	Retained Mode = flagRetain
	// Durable input is always kept that long, and waits for room.
	Durable Mode = flagRetain | flagDurable
)

func modeOf(flags byte) Mode { return Mode(flags) & Durable }

// A covering End exchanges frames of kindCover with its peer, once that has shown by a flag that it knows them.
type covering interface {
	flags() byte
	heard(flags byte)
	// awaitCover returns the offset for the next such frame, given that of the last. An error ends the session.
	awaitCover(ctx context.Context, last uint64) (uint64, error)
	cover(offset uint64)
}

// A Covered End is a worker's. It tells the stream's anchor how much input the committed generations hold.
type Covered struct {
	End
	mode     Mode
	ask      func()
	read     atomic.Uint64
	advanced chan struct{}
}

// NewCovered wraps an End. Ask is called when the anchor needs a commit to make room, and must not wait.
func NewCovered(end End, mode Mode, ask func()) *Covered {
	return &Covered{End: end, mode: mode, ask: ask, advanced: make(chan struct{}, 1)}
}

// Committed says that the store has acknowledged a generation which holds the input up to an offset.
func (c *Covered) Committed(read uint64) {
	c.read.Store(read)
	signal(c.advanced)
}

func (c *Covered) flags() byte  { return byte(c.mode) }
func (c *Covered) heard(byte)   {}
func (c *Covered) cover(uint64) { c.ask() }

func (c *Covered) awaitCover(ctx context.Context, last uint64) (uint64, error) {
	for c.read.Load() <= last {
		select {
		case <-c.advanced:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
	return c.read.Load(), nil
}

// heedFlags comes before anything else in a frame is heeded.
func (s *session) heedFlags(flags byte) {
	if s.covering == nil || s.covering.flags() == 0 {
		return
	}
	if s.covering.heard(flags); !s.covers && flags&(flagRetain|flagAnchors) != 0 {
		s.covers = true
		s.parts.Go(func() { s.stop(s.sendCovers()) })
	}
}

func (s *session) sendCovers() (err error) {
	for offset := uint64(0); ; {
		if offset, err = s.covering.awaitCover(s.ctx, offset); err != nil {
			return err
		}
		_ = s.write(kindCover, offset, nil) // See acknowledge.
	}
}
