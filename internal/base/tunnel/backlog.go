package tunnel

import (
	"context"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
)

const (
	// freeBacklog is how much a session may have received and not yet delivered, and still take more without a place.
	freeBacklog = Window / 8
	// A side that has had to rewind keeps within freeBacklog for its next narrowFor bytes.
	narrowFor = 4 * Window
	// A session that waits asks for a place at each placeStep. Its reader may take nothing for stalledFor, as long as a durable reply may be held.
	placeStep, stalledFor = time.Second, 2 * time.Minute
)

var errBacklog = fmt.Errorf("%w: its actor has too many whose reader has stalled", ErrReset)

// Backlogs returns the places for as many sessions as fit in so much memory, if each holds a Window.
func Backlogs(memory int) *fair.Places { return &fair.Places{Total: max(memory/Window, 2048)} }

type backlogKey struct{}

// WithBacklogs has each [Run] under the context hold one of the places while its End is behind.
// One that gets none goes on at its reader's pace. If its peer cannot rewind, it is reset when that stalls.
func WithBacklogs(ctx context.Context, places *fair.Places, owner fair.Owner) context.Context {
	if places == nil {
		return ctx
	}
	return context.WithValue(ctx, backlogKey{}, backlog{places: places, owner: owner})
}

// A backlog is a session's claim on a place. The zero value needs none.
type backlog struct {
	places *fair.Places
	owner  fair.Owner
	free   func()
}

// mayGrow takes a place if a backlog of that size needs one to grow.
func (b *backlog) mayGrow(size uint64) bool {
	if size <= freeBacklog || b.places == nil {
		return true
	}
	if b.free == nil {
		b.free = b.places.TryFor(b.owner)
	}
	return b.free != nil
}

// takes reports whether the session takes a frame of bytes or their end, from a peer that can rewind.
// If it has no room it asks for the bytes again, and passes over all that is sent until they come.
func (s *session) takes(offset, length uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, delivered := s.end.Offsets()
	switch from := s.received; {
	case offset > from: // Unless some are missing, heed refuses it.
		return !s.missing
	case offset+length > from:
		if s.missing = !s.backlog.mayGrow(from - delivered); s.missing {
			s.parts.Go(func() { _ = s.write(kindRewind, from, nil) }) // See acknowledge.
		}
		return !s.missing
	}
	return true
}

// awaitRoom returns once the session may take more bytes from a peer that cannot rewind. Its acknowledgments wait behind those,
// and the reader may be waiting for them, so one that has stalled cannot be waited for without end.
func (s *session) awaitRoom() error {
	var stalled time.Duration
	for last := uint64(0); stalled < stalledFor; {
		s.mu.Lock()
		_, delivered := s.end.Offsets()
		room := s.backlog.mayGrow(s.received - delivered)
		s.mu.Unlock()
		if room {
			return nil
		} else if delivered > last {
			last, stalled = delivered, 0
		}
		select {
		case <-s.caughtUp:
		case <-time.After(placeStep):
			stalled += placeStep
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
	return errBacklog
}

func (b *backlog) end() {
	if b.free != nil {
		b.free()
		b.free = nil
	}
}
