package command

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// ErrUnserved says that a generation holds no effect of a request.
var ErrUnserved = errors.New("the request has not been served")

// A Record tells what has come of requests, from the generation of an actor that does not run.
type Record struct{ Saved Saved }

// A Snapshot is a command at one instant.
type Snapshot struct {
	Info
	// Input and Exit are as [Command.Status] gives them.
	Input uint64
	Exit  *int
	// InputEnded says that it may have read the end of its input.
	InputEnded bool
	// End is the place after its output.
	End Cursor
}

// Started returns the command that a request has started, or a [*RanError], or [ErrUnserved].
func (r Record) Started(ctx context.Context, request string) (*Snapshot, error) {
	hash := hashRequest(request)
	if err := r.past(ctx, hash); !errors.Is(err, ErrUnserved) {
		return nil, err
	}
	var found atomic.Pointer[Snapshot]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for _, space := range r.spaces(spacePrefix) {
		group.Go(func() error {
			c, err := recallEnd(ctx, space)
			if err == nil && c.Pid != 0 && c.Serves(request) {
				found.Store(c.Snapshot())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if found.Load() == nil {
		return nil, ErrUnserved
	}
	return found.Load(), nil
}

// Done returns nil if [Set.Once] has served a request, and [ErrUnserved] if it has not.
func (r Record) Done(ctx context.Context, request string) error {
	err := r.past(ctx, hashOnce(request))
	if _, done := errors.AsType[*RanError](err); done {
		return nil
	}
	return err
}

// Written returns the command with that ID, and how much of a write it has taken. If that is surely none, it returns [ErrUnserved],
// and if it may have forgotten the write, [ErrInputForgotten]. A write without data leaves no trace, and so is found unless it is fresh.
func (r Record) Written(ctx context.Context, id string, in Input) (_ *Snapshot, taken int, _ error) {
	for _, space := range r.spaces(spacePrefix + id + "@") {
		c := &Command{}
		if err := outlog.Replay(ctx, space, 0, c.learn); err != nil {
			return nil, 0, err
		}
		request := hashRequest(in.Request)
		switch i := c.findLocked(request); {
		case i >= 0:
			return c.Snapshot(), c.writes[i].Len, nil
		case len(in.Data) == 0 && !in.Fresh:
			return c.Snapshot(), 0, nil
		case len(in.Data) > 0 && c.mayPrecedeLocked(in.At) && (!in.Fresh || c.forgotten.mayHave(request)):
			return nil, 0, ErrInputForgotten
		}
	}
	return nil, 0, ErrUnserved
}

// past returns a [*RanError] if the past has that hash.
func (r Record) past(ctx context.Context, hash []byte) error {
	if err := outlog.Replay(ctx, r.Saved.Space(pastSpace), 0, findPast(hash)); err != nil {
		return err
	}
	return ErrUnserved
}

func (r Record) spaces(prefix string) (spaces []page.Space) {
	for _, name := range r.Saved.Spaces() {
		if strings.HasPrefix(name, prefix) {
			spaces = append(spaces, r.Saved.Space(name))
		}
	}
	return spaces
}

// recallEnd reads no more of a saved log than it takes to find a full note.
func recallEnd(ctx context.Context, log page.Space) (*Command, error) {
	c, present := &Command{}, log.Present()
	if len(present) == 0 {
		return c, nil
	}
	end := int64(present[len(present)-1].End)
	for length := int64(2 * noteEvery); ; length *= 4 {
		if err := outlog.Replay(ctx, log, end-length, c.learn); err != nil || c.ID != "" || length >= end {
			return c, err
		}
	}
}

// Snapshot returns the command as it is now.
func (c *Command) Snapshot() *Snapshot {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &Snapshot{Info: c.Info, Input: c.now.Input, Exit: c.now.Exit, InputEnded: c.now.InputEnded, End: Cursor{epoch: c.now.Epoch, at: c.now.At}}
}
