// Package fileop defines the operations on an actor's files, and holds the program that makes them.
//
// An operation runs inside the actor as a command. So it has the rights of the actor's user and sees its links, a cut finds it
// as it does any process, and a failover undoes it whole. The program is static, and is run from a memfd: it needs
// nothing of the actor's image, and each generation in which it runs has its own copy, whichever release restores that.
package fileop

import (
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"syscall"
)

//go:generate program/build.sh program_amd64.bin
//go:embed program_amd64.bin
var program []byte

// Program returns the executable. The caller must not change it.
func Program() []byte { return program }

// Path stands for the program in a command. No file can have it.
const Path = "/proc/stet/files"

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
	// MakeDir makes a directory and those above it, unless they exist.
	MakeDir Kind = "mkdir"
	// Rename copies and removes what it has to take to another mount.
	Rename Kind = "rename"
	// Remove removes a file, or a directory with all in it.
	Remove Kind = "remove"
)

// Changes reports whether an operation of this kind changes the actor.
func (k Kind) Changes() bool { return k != Read && k != Stat && k != List }

// An Op is one operation. Its paths may begin with ~.
type Op struct {
	Kind Kind
	Path string
	// Arg is the new path of a Rename, the depth of a List, or the result of [Attributes] for a Write.
	Arg string
}

// Args returns the command that makes the operation.
func (op Op) Args() []string { return []string{Path, string(op.Kind), op.Path, op.Arg} }

// ShellArgs is [Op.Args] for a worker of version 4, which knows no [Path]. The actor needs sh, chmod and rm, and room for the program.
func (op Op) ShellArgs() []string {
	var escaped strings.Builder
	for _, b := range program {
		fmt.Fprintf(&escaped, `\%o`, b)
	}
	const script = `t=/dev/shm/.stet-files-$$; printf "$0" >$t && chmod 700 $t && exec 3<$t && rm $t && exec /proc/self/fd/3 "$@"; rm -f $t; exit 1`
	return append([]string{"sh", "-c", script, escaped.String()}, op.Args()[1:]...)
}

// NeedsDir reports whether a path of the operation begins in the working directory.
func (op Op) NeedsDir() bool {
	relative := func(p string) bool { return !strings.HasPrefix(p, "/") && p != "~" && !strings.HasPrefix(p, "~/") }
	return relative(op.Path) || op.Kind == Rename && relative(op.Arg)
}

// The exit codes that are no errno. They are also those of the shell scripts that controllers of version 4 run.
const (
	exitMissing, exitIrregular = 44, 45
	// ExitCalledOff ends a Write that has changed nothing.
	ExitCalledOff = 128 + int(syscall.SIGTERM)
)

// The failures that are no errno.
var (
	// ErrMissing says that the operation's path leads nowhere.
	ErrMissing   = errors.New("no such file or directory")
	ErrIrregular = errors.New("not a regular file")
)

// Failure returns what an exit code means, which is nil for 0. The code is all that an actor remembers of an operation.
func Failure(exit int) error {
	switch {
	case exit == 0:
		return nil
	case exit == exitMissing:
		return ErrMissing
	case exit == exitIrregular:
		return ErrIrregular
	case exit > 64 && exit < 126:
		return syscall.Errno(exit - 64)
	case exit > 192:
		return syscall.Errno(exit - 131)
	}
	return fmt.Errorf("failed with code %d", exit)
}
