package tunnel

import (
	"context"
	"fmt"

	"github.com/stet-run/stet/internal/base/fair"
)

// freeBacklog is how much a session may have received and not yet delivered without a place.
const freeBacklog = Window / 8

var errBacklog = fmt.Errorf("%w: its actor has too many whose reader is behind", ErrReset)

// Backlogs returns the places for as many sessions as fit in so much memory, if each holds a Window.
func Backlogs(memory int) *fair.Places { return &fair.Places{Total: max(memory/Window, 2048)} }

type backlogKey struct{}

// WithBacklogs has each [Run] under the context hold one of the places while its End is behind. One that gets none is reset.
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

// grow takes a place if a backlog of that size needs one.
func (b *backlog) grow(size uint64) error {
	if size > freeBacklog && b.free == nil && b.places != nil {
		if b.free = b.places.TryFor(b.owner); b.free == nil {
			return errBacklog
		}
	}
	return nil
}

func (b *backlog) end() {
	if b.free != nil {
		b.free()
		b.free = nil
	}
}
