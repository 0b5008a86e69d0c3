package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// ErrSessions refuses a command for which the actor has no place.
var ErrSessions = fmt.Errorf("the actor has %d sessions, which is the limit: end one first", stub.Slots)

// A Command is a program to run in the actor.
type Command struct {
	// Args[0] is looked up in the PATH of Env, unless it has a slash.
	Args, Env []string
	// Files, if any, are lent to it as the descriptors from 3 on, with O_PATH. The first is then the executable.
	Files []*os.File
	// Dir is the working directory, or "" for the root.
	Dir string
	// OtherDirs are tried in turn if there is no such directory.
	OtherDirs []string
	// TTY gives it a terminal of Rows by Cols for all three streams.
	TTY        bool
	Rows, Cols uint16
	// Stdin gives it a pipe to read. Otherwise it reads /dev/null.
	Stdin bool
	// User is whom it runs as. The zero value is root.
	User task.User
	// Expendable makes it and its descendants the first that the kernel kills for memory, whatever their size.
	Expendable bool
	// Urgent puts it ahead of the actor's other processes in the queue for processors, for longer than others.
	Urgent bool
}

// An ExecError says that a command's directory or program cannot be used.
type ExecError struct {
	// Op is "run" or "enter".
	Op, Path string
	Err      unix.Errno
}

func (e *ExecError) Error() string { return fmt.Sprintf("cannot %s %q: %v", e.Op, e.Path, e.Err) }
func (e *ExecError) Unwrap() error { return e.Err }

// Spawn starts a command as the leader of a new session, and returns once its program
// is loaded. The id, of 1 to 96 bytes, must not be in use. An actor has at most 256
// sessions. A bad directory or program gives an [*ExecError].
func (t *Tree) Spawn(ctx context.Context, id string, c Command) (session *Session, err error) {
	if id == "" || len(id) > maxSessionID || strings.ContainsRune(id, 0) {
		return nil, fmt.Errorf("invalid session name %.100q: use 1 to %d bytes", id, maxSessionID)
	}
	if len(c.Args) == 0 {
		return nil, errors.New("no command to run")
	}
	err = t.inInit(ctx, func(init *tracee.Process) error {
		index, err := t.freeSlot(init, id)
		if err != nil {
			return err
		}
		record := slot{Stdin: noFD, Stdout: noFD, Stderr: noFD, TTY: c.TTY}
		copy(record.ID[:], id)
		if err = t.launch(init, &record, c); err == nil {
			err = t.writeSlot(index, record)
		}
		if err == nil {
			session, err = t.openSession(index, record)
		}
		if err != nil {
			return errors.Join(err, t.writeSlot(index, slot{}), closeIn(init, []int32{record.Stdin, record.Stdout, record.Stderr}))
		}
		return nil
	})
	if err == nil {
		t.tmpfsDirs.Wake() // The actor may have begun again from its files alone.
	}
	return session, err
}

func (t *Tree) freeSlot(init *tracee.Process, id string) (int, error) {
	if t.Session(id) != nil {
		return 0, fmt.Errorf("session %s exists", id)
	}
	used, err := t.readSlots(0, stub.Slots)
	for index := range stub.Slots {
		if _, taken := used[index]; !taken {
			return index, err
		}
	}
	return t.endQuietestDrain(init, used)
}

// launch forks the command, loads its program, and notes its pid and streams in record.
func (t *Tree) launch(init *tracee.Process, record *slot, c Command) (err error) {
	near := []int32{noFD, noFD, noFD} // The command's descriptors 0 to 2.
	defer func() { err = errors.Join(err, closeIn(init, near)) }()
	if c.TTY {
		err = openTerminal(init, record, near, c)
	} else {
		err = openPipes(init, record, near, c.Stdin)
	}
	if err != nil {
		return fmt.Errorf("create the streams: %w", err)
	}
	first, err := init.Threads[0].Clone(uint64(unix.SIGCHLD), 0)
	if err != nil {
		return err
	}
	child := first.Process
	record.Pid = int32(child.NSPid)

	if record.id() == MainSession {
		if err := t.config.Sandbox.ShowProgram(child.NSPid); err != nil {
			return err
		}
	}
	if c.Expendable {
		if err := t.scores.mark(child); err != nil {
			return err
		}
	}
	calls := []inject.Call{inject.NewCall(unix.SYS_SETSID)}
	for target, fd := range near {
		if c.TTY {
			fd = near[0]
		}
		if fd != noFD {
			calls = append(calls, inject.NewCall(unix.SYS_DUP2, fd, target))
		}
	}
	for target, fd := range near { // It may open them again, as /dev/stdout.
		if fd != noFD && c.User.UID != 0 {
			calls = append(calls, inject.NewCall(unix.SYS_FCHOWN, target, c.User.UID, -1))
		}
	}
	if c.TTY {
		calls = append(calls, inject.NewCall(unix.SYS_IOCTL, 0, unix.TIOCSCTTY, 0))
	}
	// A signal that whoever started the worker ignored would stay ignored across exec.
	for sig := 1; sig <= 64; sig++ {
		if sig != int(unix.SIGKILL) && sig != int(unix.SIGSTOP) {
			calls = append(calls, inject.NewCall(unix.SYS_RT_SIGACTION, sig, amd64.Words(0, 0, 0, 0), nil, 8))
		}
	}
	calls = append(calls, inject.NewCall(unix.SYS_CLOSE_RANGE, 3, ^uint32(0), 0), task.LimitSignals())
	if err := errors.Join(child.Run(calls...), task.DropPrivilege(child, init, c.User)); err != nil {
		return err
	}
	if err := enterDir(child, cmp.Or(c.Dir, "/"), c.OtherDirs); err != nil {
		return err
	}
	run := execute
	if len(c.Files) > 0 {
		run = executeLent
	}
	if err := run(child, c); err != nil {
		return err
	}
	t.prioritize(child.Tgid, c.Urgent)
	return nil
}

func enterDir(child *tracee.Process, dir string, others []string) error {
	_, err := child.Call(unix.SYS_CHDIR, dir)
	if (errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR)) &&
		slices.ContainsFunc(others, func(other string) bool { return enterDir(child, other, nil) == nil }) {
		return nil
	}
	return blame("enter", dir, err)
}

// executeLent needs the child to have its first three descriptors, and no others.
func executeLent(child *tracee.Process, c Command) error {
	var handles []int
	for _, f := range c.Files { // The child must not share a description, with its offset and locks.
		handle, err := unix.Open(fileref.SelfLink(int(f.Fd())), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(handle)
		handles = append(handles, handle)
	}
	given, err := child.GiveFDs(handles)
	if err != nil {
		return err
	}
	var calls []inject.Call
	for i, fd := range given { // They are in rising order, above the pair that has brought them.
		calls = append(calls, inject.NewCall(unix.SYS_DUP2, fd, 3+i))
	}
	if err := child.Run(append(calls, inject.NewCall(unix.SYS_CLOSE_RANGE, 3+len(given), ^uint32(0), 0))...); err != nil {
		return err
	}
	return child.Exec("/proc/self/fd/3", c.Args, c.Env)
}

func openPipes(init *tracee.Process, record *slot, near []int32, stdin bool) error {
	for i, far := range []*int32{&record.Stdin, &record.Stdout, &record.Stderr} {
		if i == 0 && !stdin {
			continue
		}
		ends := make([]byte, 8)
		if _, err := init.Call(unix.SYS_PIPE2, ends, 0); err != nil {
			return err
		}
		*far, near[i] = int32(binary.LittleEndian.Uint32(ends)), int32(binary.LittleEndian.Uint32(ends[4:]))
		if i == 0 {
			*far, near[i] = near[i], *far
		}
	}
	return nil
}

func openTerminal(init *tracee.Process, record *slot, near []int32, c Command) error {
	master, err := init.Call(unix.SYS_OPEN, "/dev/pts/ptmx", unix.O_RDWR|unix.O_NOCTTY)
	if err != nil {
		return err
	}
	record.Stdout = int32(master)
	size := amd64.Words(uint64(c.Rows) | uint64(c.Cols)<<16)
	if err := init.Run(inject.NewCall(unix.SYS_IOCTL, master, unix.TIOCSPTLCK, make([]byte, 4)),
		inject.NewCall(unix.SYS_IOCTL, master, unix.TIOCSWINSZ, size)); err != nil {
		return err
	}
	slave, err := init.Call(unix.SYS_IOCTL, master, unix.TIOCGPTPEER, unix.O_RDWR|unix.O_NOCTTY)
	if err == nil {
		near[0] = int32(slave)
	}
	return err
}

// longestPath is how many directories are searched for a program. The actor cannot be saved meanwhile.
const longestPath = 2048

// execute searches for the program as a shell does.
func execute(child *tracee.Process, c Command) error {
	name := c.Args[0]
	if strings.Contains(name, "/") {
		return blame("run", name, child.Exec(name, c.Args, c.Env))
	}
	var dirs string
	for _, entry := range c.Env {
		if value, ok := strings.CutPrefix(entry, "PATH="); ok {
			dirs = value
		}
	}
	var failure error = unix.ENOENT
	tried := map[string]bool{}
	for dir := range strings.SplitSeq(dirs, ":") {
		if tried[dir] {
			continue
		} else if tried[dir] = true; len(tried) > longestPath {
			return fmt.Errorf("%w: its PATH names over %d directories", blame("run", name, unix.E2BIG), longestPath)
		}
		switch err := child.Exec(path.Join(dir, name), c.Args, c.Env); {
		case errors.Is(err, unix.EACCES):
			failure = err
		case !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTDIR):
			return blame("run", name, err)
		}
	}
	return blame("run", name, failure)
}

// blame turns the failure of a system call into an [*ExecError], and leaves others as they are.
func blame(op, path string, err error) error {
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return &ExecError{op, path, errno}
	}
	return err
}
