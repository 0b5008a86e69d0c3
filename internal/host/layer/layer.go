// Package layer reads and changes the files of a build's actor, from inside, as tar streams. It needs nothing of the actor's image.
//
// It is a part of the program of package fileop, and so has no rights but those of the actor's root.
package layer

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/host/fileop/program"
)

// A Kind is what an [Op] does. All but Hide and Show may be repeated.
type Kind string

// The kinds.
const (
	// Mark notes the state of all files as that of step 0.
	Mark Kind = "mark"
	// Diff kills all other processes, notes the state as that of Step, and prints what has changed since the step before.
	Diff Kind = "diff"
	// Apply makes the changes that Diff has printed.
	Apply Kind = "apply"
	// Copy puts the files of its input at Dest.
	Copy Kind = "copy"
	// MakeDirs makes the directories in Paths.
	MakeDirs Kind = "mkdir"
	// Pack prints the files that Paths match, and PackRoot all files.
	Pack     Kind = "pack"
	PackRoot Kind = "root"
	// Hide puts empty directories with Mode in place of Paths, and Show undoes that.
	Hide Kind = "hide"
	Show Kind = "show"
)

// An Op is one run of the program.
type Op struct {
	Kind  Kind
	Step  int      `json:",omitempty"`
	Paths []string `json:",omitempty"`
	Dest  string   `json:",omitempty"`
	// Home is the account from whose home relative paths start.
	Home string `json:",omitempty"`
	// Owner is USER or USER:GROUP. If it is empty, files keep theirs, and new directories are root's.
	Owner string  `json:",omitempty"`
	Mode  *uint32 `json:",omitempty"`
	// Single says that the input is one file, which takes the name Dest unless that is a directory.
	Single bool `json:",omitempty"`
}

// UnpackRecord marks a file in the input of a Copy that, if it is a tar archive, is unpacked in its place.
const UnpackRecord = "STET.unpack"

// Args returns the command that makes the operation.
func (op Op) Args() []string {
	text, _ := json.Marshal(op) // It holds only text and numbers.
	return []string{program.Path, program.LayerKind, string(text)}
}

func init() {
	if len(os.Args) != len(Op{}.Args())+1 || os.Args[1] != program.Path || os.Args[2] != program.LayerKind {
		return
	}
	syscall.Umask(0)
	var op Op
	out := bufio.NewWriterSize(os.Stdout, bufferSize)
	err := json.Unmarshal([]byte(os.Args[3]), &op)
	if err == nil && op.Kind == Diff {
		killOthers()
	}
	if err == nil {
		err = op.run("/", bufio.NewReaderSize(os.Stdin, bufferSize), out)
	}
	if err == nil {
		err = out.Flush()
	}
	if err != nil {
		fmt.Fprint(os.Stderr, err)
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

const bufferSize = 256 << 10

// killOthers ends what a step has left running, as the end of its container would.
func killOthers() {
	for syscall.Kill(-1, syscall.SIGKILL) == nil {
		time.Sleep(time.Millisecond)
	}
}

// A tree is the files under a directory, which is / except in tests.
type tree string

func (t tree) path(name string) string { return filepath.Join(string(t), name) }

func (op Op) run(t tree, in io.Reader, out io.Writer) error {
	switch op.Kind {
	case Mark:
		_, err := t.note(0)
		return err
	case Diff:
		return t.diff(op.Step, out)
	case Pack:
		return t.packMatches(op.Paths, out)
	case PackRoot:
		return t.packMatches([]string{"/"}, out)
	case Apply:
		return (&unpacker{replace: true}).unpack(in, string(t))
	}
	to, err := t.findOwner(op.Owner)
	if err != nil {
		return err
	}
	if op.Kind == Copy {
		dest, err := t.resolve(op.Dest, op.Home)
		if err != nil {
			return err
		}
		return (&unpacker{owner: to, mode: op.Mode, single: op.Single}).unpack(in, dest)
	}
	for _, name := range op.Paths {
		dir, err := t.resolve(name, op.Home)
		switch {
		case err != nil:
		case op.Kind == MakeDirs:
			err = makeDirs(dir, to)
		case op.Kind == Hide:
			err = hide(dir, *op.Mode, to)
		case op.Kind == Show:
			err = show(dir)
		default:
			err = fmt.Errorf("the worker does not know the operation %q: upgrade it", op.Kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
