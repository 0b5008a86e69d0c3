package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// A cut is the processes, files and logs of an actor at one instant.
type cut struct {
	*engine.Cut
	files        *volume.Cut
	logs, events outlog.Mark
	commands     *command.Set
	moment       Moment
	sequence     uint64
	// longFlush says that its flush took over [policy.LongFlush].
	longFlush bool
	// untried says that its restore could not be tried.
	untried bool
	// began is when its checkpoint set out to take it, and taken when that had.
	began, taken time.Time
	changes      []page.Change
}

// leastSequence is the microseconds since the host's boot. An epoch never outlasts that boot, so no lost file can make a sequence repeat.
func leastSequence() uint64 { return uint64(fence.Now().Microseconds()) }

// A checkpoint is the instance's part in one call of [engine.Tree.Cut], which runs its methods as the policy plans.
type checkpoint struct {
	saver *saver
	// last is nil unless the actor is to stay stopped.
	last *lastCut

	// The rest belongs to one burst of attempts.
	cut     *cut
	release func()       // Lets the actor write its files at full speed again.
	slow    func()       // Slows the actor for the rest of the burst.
	unslow  func() error // Ends that.
}

// takeCut captures the actor. For a handover, the actor then stays stopped. routine says that nobody waits.
func (in *saver) takeCut(from caller, routine bool) (*cut, error) {
	ctx, began := from.ctx, time.Now()
	in.keptCut.Store(0)
	defer in.showIfLong(began)()
	k := &checkpoint{saver: in, last: from.last}
	k.beginBurst()
	attempts, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(in.capturing, cancel)()
	captured, err := in.tree.Cut(attempts, engine.CutOptions{
		Hold: from.last != nil, Moves: from.target != nil, Routine: routine, MayBeLong: !routine,
		Before:  k.prepare,
		Stopped: func(limit time.Duration) error { return k.mark(ctx, limit) },
		After:   k.endBurst,
	})
	if err != nil {
		if attempts.Err() == nil && !errors.Is(err, engine.ErrFrozen) {
			err = &life.CaptureError{Err: err}
		}
		return nil, err
	}
	c := k.cut
	c.Cut, c.began, c.taken = captured, began, time.Now()
	if c.Memory.Long || c.longFlush {
		in.event("pause", "paused for %v, because no shorter pause could save it", round(c.Pause))
	}
	return c, nil
}

func (k *checkpoint) beginBurst() {
	k.cut, k.release, k.unslow = &cut{commands: k.saver.commands}, func() {}, func() error { return nil }
	k.slow = sync.OnceFunc(func() { k.unslow = k.saver.tree.Slow() })
}

// prepare flushes the volume while the actor runs, so that little is left for the pause.
func (k *checkpoint) prepare(ctx context.Context) error {
	k.release()
	lift, err := k.saver.volume.PrepareSlowing(ctx, k.slow)
	if k.release = func() {}; err != nil {
		return err
	}
	k.release = lift
	if k.last != nil {
		k.last.quiet()
	}
	return nil
}

// mark fixes the instant in the logs, the commands and the volume. The actor is stopped.
func (k *checkpoint) mark(ctx context.Context, limit time.Duration) (err error) {
	in, c := k.saver, k.cut
	c.logs, c.events, c.moment = in.logs.Mark(), in.events.Mark(), in.watermark.stop()
	c.sequence = leastSequence()
	c.commands.Mark(c.moment, k.last != nil)
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	c.files, err = in.volume.CutContext(limited)
	took := time.Since(began)
	if c.longFlush = took > policy.LongFlush; err != nil && limited.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: files did not reach the disk in %v", obstacle.SlowFlush, round(took))
	}
	return err
}

// endBurst lets the actor go at full speed, and undoes the marks of a burst that has failed.
func (k *checkpoint) endBurst(err error) error {
	k.release()
	if err = errors.Join(err, k.unslow()); err == nil {
		return nil
	}
	if err = errors.Join(err, k.cut.close(false)); errors.Is(err, unix.ENOSPC) {
		k.saver.stage.Shed() // Its neighbours may have use for the room.
	}
	k.beginBurst()
	return err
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

// changes lists every space of the cut.
func (in *saver) changes(c *cut) ([]page.Change, error) {
	files, err := c.files.Change()
	history := c.files.History()
	history.Reset = history.Reset || in.historyLost
	return append(slices.Concat(in.stage.Changes(c.Spaces), c.commands.Changes(), in.lookupChanges()), files, history, c.files.Unlinked(), c.logs.Change(outlog.LogSpace), c.events.Change(outlog.EventSpace)), err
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
