package command

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"

	"github.com/stet-run/stet/internal/host/fileop"
)

// Copies and uploads stage their files, record their intent, and only then change what the actor sees. A restart can end them at any step.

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
		case c.Intent == nil || !c.Intent.WithPid || c.Pid == 0:
		case exit == nil:
			ended = append(ended, c.Intent.finisher("+"+strconv.Itoa(c.Pid)))
		case *exit == exitKilled:
			killed = append(killed, c.Intent.finisher(strconv.Itoa(c.Pid)))
		}
	}
	return append(ended, killed...) // One that was killed may have had the pid by which another's draft is named.
}

func (i *Intent) finisher(pid string) Spec {
	return Spec{ID: "finish-" + rand.Text()[:12], Args: append(slices.Clone(i.Args), pid), Env: []string{fileop.TagEnv(i.Tag)}, Dir: i.Dir, User: i.User}
}

// Finish runs one of the [Set.Finishers] to its end, however long that takes, and forgets it.
func (s *Set) Finish(ctx context.Context, finisher Spec) error {
	c, err := s.Start(finisher)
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
