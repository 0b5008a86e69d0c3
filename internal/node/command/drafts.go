package command

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"

	"github.com/stet-run/stet/internal/base/archive"
	"github.com/stet-run/stet/internal/host/fileop"
)

// Copies and uploads fill hidden drafts, and remove them if they are called off. A restart ends them without that chance.

// An Undo is the command that removes another's drafts.
type Undo struct {
	Args      []string
	Dir, User string
	// WithPid says that the other's pid is its last argument.
	WithPid bool
}

// undoOf returns nil for a command that makes no drafts.
func undoOf(s Spec) *Undo {
	if args := fileop.UndoOf(s.Args); args != nil {
		return &Undo{args, s.Dir, s.User, true}
	} else if args := archive.UndoOf(s.Args); args != nil {
		return &Undo{args, s.Dir, s.User, false}
	}
	return nil
}

// Undos returns what to run for the commands that a restart ends, or that were killed. Call it between [Set.Load] and [Set.Adopt].
func (s *Set) Undos() (undos []Spec) {
	for _, c := range s.List() {
		if _, exit := c.Status(); c.Undo != nil && c.Pid != 0 && (exit == nil || *exit == exitKilled) {
			undo := Spec{ID: "undo-" + rand.Text()[:12], Args: slices.Clone(c.Undo.Args), Dir: c.Undo.Dir, User: c.Undo.User, Ephemeral: true}
			if c.Undo.WithPid && exit == nil {
				undo.Args = append(undo.Args, "+"+strconv.Itoa(c.Pid))
			} else if c.Undo.WithPid {
				undo.Args = append(undo.Args, strconv.Itoa(c.Pid))
			}
			undos = append(undos, undo)
		}
	}
	return undos
}

// RunUnseen runs a command whose outcome nobody wants, and forgets it. If ctx ends first, the command runs on.
func (s *Set) RunUnseen(ctx context.Context, spec Spec) error {
	c, err := s.Start(spec)
	if err == nil {
		_, err = c.Read(ctx, Owner, Cursor{}, func(Event) error { return nil })
	}
	if err == nil {
		return s.Remove(c)
	}
	return err
}
