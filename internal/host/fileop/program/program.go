// Package program makes an operation of package fileop inside an actor.
//
// Any binary that links it becomes the program if its first argument is [Path]. That happens while packages are
// initialized, and long before most are, as long as this one imports neither reflect nor strings, nor what does.
// Those come late, and hundreds of packages with them.
//
// It names files by the caller's own text, since cleaning a path changes its meaning where it has a link.
package program

import (
	"errors"
	"os"
	"strconv"
	"syscall"

	"github.com/stet-run/stet/internal/host/fileop/names"
)

// Path stands for the program in a command. No file can have it.
const Path = "/proc/stet/files"

// LayerKind is the kind of operation that package layer makes, later, as it needs what this one must not import.
const LayerKind = "layer"

// Name is that of its process.
const Name = "stet-files"

// The exit codes that are no errno. The scripts of version 4 share those for a missing file and for calling off.
const (
	ExitMissing, ExitIrregular = 44, 45
	ExitCalledOff              = 128 + int(syscall.SIGTERM)
)

// An errno is added to LowErrnos if that keeps it under FirstReserved, and else to HighErrnos. The codes between are shells' and signals'.
const LowErrnos, FirstReserved, HighErrnos = 64, 126, 131

// The failures that are no errno.
var (
	ErrMissing   = errors.New("no such file or directory")
	ErrIrregular = errors.New("not a regular file")
)

func init() {
	if len(os.Args) < 2 || os.Args[1] != Path {
		return
	}
	_ = setName(Name) // It is only for show.
	if len(os.Args) > 2 && os.Args[2] == LayerKind {
		return
	}
	var err error = syscall.EINVAL
	if args := os.Args[2:]; len(args) == 3 {
		err = run(args[0], args[1], args[2])
	}
	syscall.Exit(exitCode(err))
}

func run(kind, path, arg string) (err error) {
	if path, err = expand(path); err != nil {
		return err
	}
	switch kind {
	case "read":
		return read(path)
	case "stat":
		return stat(path)
	case "list":
		depth, _ := strconv.Atoi(arg) // The first level is listed in any case.
		return list(path, depth)
	case "write":
		return write(path, arg)
	case "write-many":
		return writeMany(path, arg)
	case "mkdir":
		return makeDirs(path, unchanged)
	case "remove":
		return remove(path)
	case "discard", "finish-many", "finish-copy":
		return finish(kind, path, arg)
	case "rename":
		if arg, err = expand(arg); err != nil {
			return err
		}
		return rename(path, arg)
	}
	return syscall.ENOSYS
}

func finish(kind, path, arg string) error {
	when := ""
	if hasPrefix(arg, names.AfterRestart) || hasPrefix(arg, names.AfterKill) || hasPrefix(arg, names.Beside) {
		when, arg = arg[:1], arg[1:]
	}
	pid, err := strconv.Atoi(arg)
	p := interrupted{pid: pid, last: when != "", alone: when == names.AfterRestart}
	switch {
	case err != nil:
		return syscall.EINVAL
	case when == names.Beside:
		return renameStaged(path, readRecord(path+"/"+names.CopyStages))
	case kind == "finish-many":
		return p.finishMany()
	case kind == "finish-copy":
		return p.finishCopy(path)
	}
	return p.finishAt(path)
}

// expand returns the bytes that a caller's path stands for, with the user's home in place of a leading ~.
func expand(path string) (string, error) {
	path = names.Unescape(path)
	if path != "~" && !hasPrefix(path, "~/") {
		return path, nil
	}
	if home := os.Getenv("HOME"); home != "" {
		return home + path[1:], nil
	}
	return "", syscall.EINVAL
}

func exitCode(err error) int {
	errno, ok := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		return 0
	case errors.Is(err, ErrMissing):
		return ExitMissing
	case errors.Is(err, ErrIrregular):
		return ExitIrregular
	case !ok || HighErrnos+errno > 255:
		return LowErrnos + int(syscall.EIO)
	case LowErrnos+errno < FirstReserved:
		return LowErrnos + int(errno)
	}
	return HighErrnos + int(errno)
}
