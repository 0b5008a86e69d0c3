package engine

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// passingFailures of an exec are due to the processes that run beside it, and say nothing of the command.
var passingFailures = []unix.Errno{unix.ETXTBSY, unix.ENOMEM, unix.EAGAIN, unix.EMFILE, unix.ENFILE, unix.EINTR, unix.EIO}

var errLoaded = errors.New("the program was loaded")

// Try loads a command as [Tree.Spawn] does, and discards it before its first instruction.
// It returns nil unless that shows that the command cannot be run on the actor's files.
func (t *Tree) Try(ctx context.Context, c Command) *ExecError {
	err := t.inInit(ctx, func(init *tracee.Process) error {
		record := slot{Stdin: noFD, Stdout: noFD, Stderr: noFD}
		err := t.launch(init, &record, c)
		return errors.Join(err, closeIn(init, []int32{record.Stdin, record.Stdout, record.Stderr}), errLoaded) // An error discards the child.
	})
	if bad, ok := errors.AsType[*ExecError](err); ok && !slices.Contains(passingFailures, bad.Err) {
		return bad
	}
	return nil
}
