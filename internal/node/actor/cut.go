package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

const (
	// A pause is given up when its flush takes longer than usualFlush. On a node where
	// that keeps happening the limit grows towards longestFlush, so that actors are still saved.
	usualFlush, longestFlush = 80 * time.Millisecond, 2 * time.Second
	// A cut that may be long lets it grow to lastFlush. A routine one may once cuts have failed for longUnsaved.
	lastFlush, longUnsaved = 10 * time.Second, 20 * time.Second
)

// A cut is the processes, files and logs of an actor at one instant.
type cut struct {
	*engine.Cut
	files        *volume.Cut
	logs, events outlog.Mark
	commands     *command.Set
	moment       Moment
	// longFlush says that its flush took over longestFlush.
	longFlush bool
}

// takeCut captures the actor. For a handover, the actor stays stopped if it succeeds.
func (in *saver) takeCut(ctx context.Context, req request) (c *cut, _ error) {
	began, cuts := time.Now(), 0
	defer in.showIfLong(began)()
	if req.handover != nil {
		in.flushLimit = max(in.flushLimit, longestFlush) // The actor has to stop anyway.
	}
	err := retry.Do(ctx, 20*time.Millisecond, time.Second, func() (err error) {
		limit := in.flushLimit
		c, err = in.tryCut(ctx, req)
		cuts++
		// A cut that raised the limit on a flush has made the next more likely to work.
		if !engine.WorthAnotherCut(err, began, cuts) && in.flushLimit <= limit {
			return retry.Stop(err)
		}
		return err
	})
	switch {
	case err == nil:
		in.failingSince = time.Time{}
	case in.failingSince.IsZero() && ctx.Err() == nil:
		in.failingSince = began
	}
	if errors.Is(err, unix.ENOSPC) {
		in.stage.Shed() // Its neighbours may have use for the room.
	}
	if err == nil && (c.Memory.Long || c.longFlush) {
		in.event("pause", "paused for %v, because no shorter pause could save it", round(c.Pause))
	}
	return c, err
}

// mayBeLong reports whether being saved matters more to the actor than the length of a pause.
func (in *saver) mayBeLong(req request) bool {
	return !req.routine || !in.failingSince.IsZero() && time.Since(in.failingSince) >= longUnsaved
}

// showIfLong has the status tell of a cut that is not over after longCut.
func (in *saver) showIfLong(began time.Time) (over func()) {
	const longCut = 15 * time.Second
	note, shown := "a checkpoint has been under way since "+began.UTC().Format(time.RFC3339), make(chan struct{})
	timer := time.AfterFunc(longCut, func() {
		defer close(shown)
		in.updateStatus(func(s *Status) { s.LastError = cmp.Or(s.LastError, note) })
	})
	return func() {
		if timer.Stop() {
			return
		}
		<-shown
		in.updateStatus(func(s *Status) {
			if s.LastError == note {
				s.LastError = ""
			}
		})
	}
}

func (in *saver) tryCut(ctx context.Context, req request) (_ *cut, err error) {
	c, handover := &cut{commands: in.commands}, req.handover
	release, mayBeLong := func() {}, in.mayBeLong(req)
	unslow := func() error { return nil }
	slow := sync.OnceFunc(func() { unslow = in.tree.Slow() })
	c.Cut, err = in.tree.Cut(ctx, engine.CutOptions{
		Hold: handover != nil, Routine: req.routine, MayBeLong: mayBeLong,
		Before: func(ctx context.Context) error {
			release()
			lift, err := in.volume.PrepareSlowing(ctx, slow)
			if release = func() {}; err == nil {
				release = lift
			}
			if err == nil && handover != nil {
				handover.quiet()
			}
			return err
		},
		Stopped: func() (err error) {
			c.logs, c.events, c.moment = in.logs.Mark(), in.events.Mark(), in.watermark.stop()
			c.commands.Mark(handover != nil)
			began := time.Now()
			c.files, err = in.cutVolume(ctx, mayBeLong)
			c.longFlush = time.Since(began) > longestFlush
			return err
		},
	})
	release()
	if err = errors.Join(err, unslow()); err != nil {
		return nil, errors.Join(err, c.close(false))
	}
	return c, nil
}

func (in *saver) cutVolume(ctx context.Context, mayBeLong bool) (*volume.Cut, error) {
	most := longestFlush
	if mayBeLong {
		most = lastFlush
	}
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, in.flushLimit)
	defer cancel()
	files, err := in.volume.CutContext(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		cause := tracee.ErrBusy
		if in.flushLimit = min(in.flushLimit*3/2, most); in.flushLimit < longestFlush/2 {
			cause = engine.ErrAdapting
		}
		return nil, fmt.Errorf("%w: files did not reach the disk in %v", cause, round(time.Since(began)))
	}
	in.flushLimit = min(max(usualFlush, 2*time.Since(began)), in.flushLimit)
	return files, err
}

// changes lists every space of the cut.
func (in *saver) changes(c *cut) ([]page.Change, error) {
	files, err := c.files.Change()
	history := c.files.History()
	history.Reset = history.Reset || in.historyLost
	return append(append(in.stage.Changes(c.Spaces), c.commands.Changes()...), files, history, c.files.Unlinked(), c.logs.Change(outlog.LogSpace), c.events.Change(outlog.EventSpace)), err
}

// close ends the cut. What it did not commit stays dirty for the next one.
func (c *cut) close(committed bool) error {
	c.commands.Settle(committed)
	if committed {
		c.logs.Committed()
		c.events.Committed()
	}
	if c.files == nil {
		return nil
	}
	return c.files.Close(committed)
}
