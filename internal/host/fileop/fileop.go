// Package fileop defines the operations on an actor's files, and says how to run the program that makes them.
//
// An operation runs inside the actor as a command. So it has the rights of the actor's user and sees its links, a cut finds it
// as it does any process, and a failover undoes it whole. The program is the worker's own binary. It needs nothing of
// the actor's image, and a generation in which it runs carries it as a host file, whichever release restores that.
package fileop

import (
	"fmt"
	"strings"
	"syscall"

	"github.com/stet-run/stet/internal/host/fileop/program"
)

// Path stands for the program in a command. No file can have it.
const Path = program.Path

// A Kind is what an operation does.
type Kind string

// The kinds.
const (
	// Read prints a regular file.
	Read Kind = "read"
	// Stat describes a file or a link itself, and List all that is in a directory, for [Parse].
	Stat Kind = "stat"
	List Kind = "list"
	// Write replaces the file that the path leads to with its input, once that has ended, and makes the directories above it.
	// SIGTERM and SIGHUP call it off.
	Write Kind = "write"
	// WriteMany is a Write of each file in its input, which has at most [program.MaxBundle] bytes. In place of a path it takes the
	// account that is to own the files and new directories, or a dot. A failure leaves the earlier files written.
	WriteMany Kind = "write-many"
	// MakeDir makes a directory and those above it, unless they exist.
	MakeDir Kind = "mkdir"
	// Rename copies and removes what it has to take to another mount.
	Rename Kind = "rename"
	// Remove removes a file, or a directory with all in it.
	Remove Kind = "remove"
	// These end a change that was interrupted. Their argument is its pid, which may follow a sign such as [names.AfterRestart].
	// discard is for a Write or a Rename to the path, finishMany for a WriteMany, and finishCopy for the copy with that record.
	discard, finishMany, finishCopy Kind = "discard", "finish-many", "finish-copy"
)

// Changes reports whether an operation of this kind changes the actor.
func (k Kind) Changes() bool { return k != Read && k != Stat && k != List }

// An Op is one operation. Its paths may begin with ~, and are as [names.Escape] gives them.
type Op struct {
	Kind Kind
	Path string
	// Arg is the new path of a Rename, the depth of a List, or the result of [Attributes] for a Write.
	Arg string
}

// Args returns the command that makes the operation.
func (op Op) Args() []string { return []string{Path, string(op.Kind), op.Path, op.Arg} }

// NeedsDir reports whether a path of the operation begins in the working directory.
func (op Op) NeedsDir() bool {
	relative := func(p string) bool { return !strings.HasPrefix(p, "/") && p != "~" && !strings.HasPrefix(p, "~/") }
	return op.Kind != WriteMany && relative(op.Path) || op.Kind == Rename && relative(op.Arg)
}

// InPlace, before the argument of a Write, has it keep the inode of a file that exists.
const InPlace = program.InPlace

// ExitCalledOff ends a Write that has changed nothing.
const ExitCalledOff = program.ExitCalledOff

// The failures that are no errno.
var (
	// ErrMissing says that the operation's path leads nowhere.
	ErrMissing   = program.ErrMissing
	ErrIrregular = program.ErrIrregular
)

// Failure returns what an exit code means, which is nil for 0. The code is all that an actor remembers of an operation.
func Failure(exit int) error {
	switch {
	case exit == 0:
		return nil
	case exit == program.ExitMissing:
		return ErrMissing
	case exit == program.ExitIrregular:
		return ErrIrregular
	case exit > program.LowErrnos && exit < program.FirstReserved:
		return syscall.Errno(exit - program.LowErrnos)
	case exit-program.HighErrnos >= program.FirstReserved-program.LowErrnos:
		return syscall.Errno(exit - program.HighErrnos)
	}
	return fmt.Errorf("failed with code %d", exit)
}
