package command

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"syscall"

	"github.com/stet-run/stet/internal/host/fileop"
	"github.com/stet-run/stet/internal/host/fileop/names"
)

// Copies and uploads stage their files, record their intent, and only then change what the actor sees. A restart or a kill can end them at any step.

// An Intent says how to finish the change that a command makes to files.
type Intent struct {
	// Args is a [fileop.Finisher].
	Args      []string
	Dir, User string
	// WithPid is false only where release 7 has kept a script of the actor's own. That is not run, as it might never end.
	WithPid bool
	// Tag is that of the command's records. Release 7 gave none.
	Tag string `cbor:",omitempty"`
}

// intentOf returns nil for a command that keeps no record.
func intentOf(s Spec) *Intent {
	args := fileop.Finisher(s.Args, s.Env)
	if args == nil {
		return nil
	}
	return &Intent{Args: args, Dir: s.Dir, User: s.User, WithPid: true, Tag: rand.Text()[:12]}
}

// Finishers returns what to run, in order, for the commands that a restart ends, and for those that were killed before.
// Call it between [Set.Load] and [Set.Adopt].
func (s *Set) Finishers() []Spec {
	var ended, killed []Spec
	for _, c := range s.List() {
		switch _, exit := c.Status(); {
		case !c.hasFinisher():
		case exit == nil:
			ended = append(ended, c.finisher(names.AfterRestart))
		case *exit == exitKilled:
			killed = append(killed, c.finisher(""))
		}
	}
	return append(ended, killed...) // One that was killed may have had the pid by which another's draft is named.
}

func (c *Command) hasFinisher() bool { return c.Intent != nil && c.Intent.WithPid && c.Pid != 0 }

// finisher takes "", or a sign such as [names.AfterRestart].
func (c *Command) finisher(when string) Spec {
	i, pid := c.Intent, when+strconv.Itoa(c.Pid)
	return Spec{ID: "finish-" + rand.Text()[:12], Args: append(slices.Clone(i.Args), pid), Env: []string{fileop.TagEnv(i.Tag)}, Dir: i.Dir, User: i.User}
}

// Finish runs one of the [Set.Finishers] to its end, however long that takes, and forgets it.
func (s *Set) Finish(ctx context.Context, finisher Spec) error {
	c, err := s.start(finisher)
	if err != nil {
		return err
	}
	exit, err := c.Read(ctx, Owner, Cursor{}, func(Event) error { return nil })
	if err == nil {
		err = s.Remove(c)
	}
	if err == nil && exit != 0 {
		err = fmt.Errorf("%q: %w", finisher.Args[1:], fileop.Failure(exit))
	}
	return err
}

// mayBeHalfDone reports whether the command is a copy or an upload that has been given some of its data, and has not ended.
func (c *Command) mayBeHalfDone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hasFinisher() && c.now.Exit == nil && (c.now.Input > 0 || c.now.InputInDoubt)
}

// finishKilled completes or discards the change of a command whose process has been killed.
// It comes before anyone has the exit code, so that it cannot overwrite what the caller writes next.
func (c *Command) finishKilled() {
	if !c.mayBeHalfDone() {
		return
	}
	finisher := c.finisher(names.AfterKill)
	finisher.ID = "finish-" + c.Intent.Tag // The next instance or worker then waits for the same one.
	err := c.Signal(syscall.SIGKILL)       // Its children may live.
	if err == nil {
		err = c.set.Finish(c.ctx, finisher)
	}
	if err != nil && c.ctx.Err() == nil {
		slog.Warn("cannot finish a copy or an upload that was killed", "command", c.ID, "error", err)
	}
}

// killHalfDone ends a command that is about to be removed, and returns once its change is whole or undone.
func (c *Command) killHalfDone() error {
	if !c.mayBeHalfDone() {
		return nil
	}
	if err := c.awaitThaw(); err != nil {
		return err
	}
	if err := c.Signal(syscall.SIGKILL); err != nil {
		return err
	}
	if c.await(c.ctx, func() bool { return c.now.Exit != nil }) == nil { // Otherwise it is gone, or its instance is.
		c.mu.Unlock()
	}
	return nil
}

// overtakeCopies sees to each copy that could go on without its caller, which has gone. It makes the renames that are left,
// and kills a copy that has not begun them. None can then overwrite what next writes.
func (s *Set) overtakeCopies(next Spec) {
	for _, c := range s.List() {
		if c.ID == next.ID || c.Serves(next.Request) || !c.mayBeHalfDone() || !fileop.FinishesCopy(c.Intent.Args) || !c.isLeftAlone() {
			continue
		}
		err := s.Finish(s.ctx, c.finisher(names.Beside))
		if errors.Is(err, syscall.ENOENT) {
			err = c.killHalfDone()
		}
		if err != nil && s.ctx.Err() == nil {
			slog.Warn("cannot finish a copy whose caller has gone", "command", c.ID, "error", err)
		}
	}
}

// isLeftAlone reports whether the command has all its input, and no reader. A copy renames nothing before the end of its input.
func (c *Command) isLeftAlone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.readers == 0 && c.now.InputEnded
}
