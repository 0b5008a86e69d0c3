package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// MainSession is the id of the session of the actor's own program, whose streams an image shows as those of pid 1.
const MainSession = "main"

// errForgotten ends the waits on a session.
var errForgotten = errors.New("the session has been closed")

// A Session is a command that Spawn started, with its streams and exit code. It is part
// of the actor: it survives restores and worker restarts until Forget. Goroutines may share it.
type Session struct {
	tree  *Tree
	id    string
	index int            // Of its slot.
	pid   pidns.ActorPID // As the actor sees it.
	tty   bool

	stdin, stdout, stderr *os.File // The worker's copies of init's descriptors, or nil.

	conduit Conduit

	turn atomic.Uint32 // Which output to read first.
	// drained is when output was last thrown away, in Unix nanoseconds.
	drained atomic.Int64
	late    atomic.Int64 // The bytes that ReadOutput has returned since the command ended.

	ctx    context.Context // Ends at Forget or Close.
	cancel context.CancelCauseFunc
	pidfd  *os.File
	done   chan struct{} // Closed once code or err is set.
	code   int
	err    error
}

// Session returns the session with that id, or nil.
func (t *Tree) Session(id string) *Session {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sessions[id]
}

// Sessions returns all sessions, in order of their ids.
func (t *Tree) Sessions() []*Session {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.SortedFunc(maps.Values(t.sessions), func(a, b *Session) int { return cmp.Compare(a.id, b.id) })
}

// openSessions opens the sessions that init has a record of.
func (t *Tree) openSessions() error {
	slots, err := t.readSlots(0, stub.Slots)
	for index, s := range slots {
		if err == nil {
			_, err = t.openSession(index, s)
		}
	}
	return err
}

func (t *Tree) openSession(index int, record slot) (*Session, error) {
	init, err := unix.PidfdOpen(int(t.config.Sandbox.Pid()), 0)
	if err != nil {
		return nil, fmt.Errorf("open init: %w", err)
	}
	defer unix.Close(init)
	take := func(fd int32) *os.File {
		if fd == noFD || err != nil {
			return nil
		}
		var own int
		if own, err = unix.PidfdGetfd(init, int(fd), 0); err != nil {
			return nil
		}
		err = unix.SetNonblock(own, true)
		return os.NewFile(uintptr(own), "stream")
	}
	s := &Session{
		tree: t, id: record.id(), index: index, pid: pidns.ActorPID(record.Pid), tty: record.TTY,
		stdin: take(record.Stdin), stdout: take(record.Stdout), stderr: take(record.Stderr),
		done: make(chan struct{}), conduit: Direct{},
	}
	if info, err := s.stdin.Stat(); err == nil && info.Mode().Type() != os.ModeNamedPipe { // See endStreams.
		s.stdin.Close()
		s.stdin = nil
	}
	s.ctx, s.cancel = context.WithCancelCause(t.ctx)
	go func() {
		defer close(s.done)
		s.code, s.err = s.watch()
	}()
	if err != nil {
		s.closeFiles()
		return nil, fmt.Errorf("open the streams of session %s: %w", s.id, err)
	}
	if record.Draining {
		s.beginDrain(record)
		return s, nil
	} else if record.Forgotten {
		go s.finishForgetting(record)
		return s, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sessions[s.id] = s
	return s, nil
}

// watch waits until init has recorded the end of the command.
func (s *Session) watch() (code int, err error) {
	defer func() {
		if s.ctx.Err() != nil && err != nil {
			err = context.Cause(s.ctx)
		}
	}()
	for wait := 50 * time.Microsecond; s.ctx.Err() == nil; wait = min(2*wait, 50*time.Millisecond) {
		slots, err := s.tree.readSlots(s.index, 1)
		if record := slots[s.index]; err != nil || record.Code != 0 && record.id() == s.id {
			return record.exitCode(), err
		}
		if s.pidfd == nil {
			if s.pidfd = s.find(); s.pidfd != nil {
				s.awaitExit()
				continue
			}
		}
		time.Sleep(wait)
	}
	return 0, s.ctx.Err()
}

// find opens the command's process, which is init's child until init reaps it.
func (s *Session) find() *os.File {
	init := s.tree.config.Sandbox.Pid()
	matches := func(pid pidns.HostPID) bool {
		status, err := hostproc.ReadStatus(pid)
		return err == nil && status.PPid == init && status.NSTgid == s.pid
	}
	children, _ := hostproc.Children(init) // The caller tries again.
	for _, pid := range slices.Backward(children) {
		if !matches(pid) {
			continue
		}
		fd, err := unix.PidfdOpen(int(pid), unix.PIDFD_NONBLOCK)
		if err == nil && matches(pid) {
			return os.NewFile(uintptr(fd), "process")
		}
		if err == nil {
			unix.Close(fd)
		}
	}
	return nil
}

func (s *Session) awaitExit() {
	defer context.AfterFunc(s.ctx, func() { _ = s.pidfd.SetReadDeadline(time.Now()) })()
	awaitReadable(s.pidfd)
}

// ID returns the name that Spawn was given.
func (s *Session) ID() string { return s.id }

// Pid returns the command's pid as the actor sees it.
func (s *Session) Pid() pidns.ActorPID { return s.pid }

// TTY reports whether the command has a terminal.
func (s *Session) TTY() bool { return s.tty }

// Wait returns the command's exit code once it has ended, or 128 plus the signal that killed it.
func (s *Session) Wait(ctx context.Context) (int, error) {
	select {
	case <-s.done:
		return s.code, s.err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// SignalGroup sends sig to the command's process group. It does nothing once the command has ended.
// It calls note just before and just after, and no cut falls between the two.
func (s *Session) SignalGroup(sig unix.Signal, note func(sent bool) error) error {
	return s.signal(-s.pid, sig, note)
}

// KillFirst kills the command's first process, and none that it has started.
func (s *Session) KillFirst() error {
	return s.signal(s.pid, unix.SIGKILL, func(bool) error { return nil })
}

func (s *Session) signal(target pidns.ActorPID, sig unix.Signal, note func(sent bool) error) error {
	return s.tree.inInit(s.tree.ctx, func(init *tracee.Process) error {
		if chans.IsClosed(s.done) && (s.err == nil || errors.Is(s.err, errForgotten)) { // Else only the watch has ended.
			if s.err != nil || target > 0 || !s.leftJobs(init) {
				return nil
			}
		}
		if err := note(false); err != nil {
			return err
		}
		if _, err := init.Call(unix.SYS_KILL, target, int(sig)); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
		return note(true)
	})
}

// leftJobs reports whether processes hold the outputs of a command that has ended, and no stranger has taken its group's number.
func (s *Session) leftJobs(init *tracee.Process) bool {
	if s.tty || !isHeld(s.stdout) && !isHeld(s.stderr) {
		return false
	}
	_, err := init.Call(unix.SYS_KILL, s.pid, 0)
	return errors.Is(err, unix.ESRCH)
}

// Resize sets the size of the command's terminal. It does nothing without one.
func (s *Session) Resize(rows, cols uint16) error {
	if !s.tty {
		return nil
	}
	return s.outsidePause(s.ctx, s.stdout, func(fd int) error {
		return unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &unix.Winsize{Row: rows, Col: cols})
	})
}

func control(f *os.File, op func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var opErr error
	err = conn.Control(func(fd uintptr) { opErr = op(int(fd)) })
	return cmp.Or(err, opErr)
}

// Forget closes the far ends of the command's streams, which hangs up its terminal, and
// drops its exit code. What still runs stays part of the actor.
func (s *Session) Forget() error { return s.forget(false) }

// Retire is Forget for a command that has ended. The processes that it has left behind may go on
// writing to its pipes, and that is thrown away.
func (s *Session) Retire() error { return s.forget(!s.tty && (isHeld(s.stdout) || isHeld(s.stderr))) }

func (s *Session) forget(drain bool) error {
	t := s.tree
	if t.Session(s.id) != s {
		return nil
	}
	err := s.edit(func(init *tracee.Process, record slot) error {
		record.Forgotten, record.Draining = true, drain // From here on the next worker finishes the work.
		if err := t.writeSlot(s.index, record); err != nil {
			return err
		}
		t.mu.Lock()
		delete(t.sessions, s.id)
		t.mu.Unlock()
		if drain {
			s.beginDrain(record)
			return endStreams(init, record.Stdin)
		}
		s.cancel(errForgotten)
		return s.freeSlot(init, record)
	})
	if s.ctx.Err() != nil {
		t.closeStreams(s.closeFiles)
	} else if drain && s.stdin != nil {
		t.closeStreams(func() { s.stdin.Close() })
	}
	return err
}

// finishForgetting does what is left of a Retire, or of a Forget whose worker was killed.
func (s *Session) finishForgetting(record slot) {
	t := s.tree
	defer t.closeStreams(s.closeFiles)
	_ = retry.Do(t.ctx, 10*time.Millisecond, time.Second, func() error { // It gives up only at Close.
		return t.inInit(t.ctx, func(init *tracee.Process) error {
			slots, err := t.readSlots(s.index, 1)
			if now := slots[s.index]; err != nil || !now.Forgotten || now.Pid != record.Pid {
				return err
			}
			return s.freeSlot(init, record)
		})
	})
}

func (s *Session) freeSlot(init *tracee.Process, record slot) error {
	return s.dropStreams(init, slot{}, record.Stdin, record.Stdout, record.Stderr)
}

// dropStreams closes descriptors of init, and writes the record that lacks them. A killed worker leaves neither
// a stream that no record names, which would never end, nor a record of a number that may be used again.
func (s *Session) dropStreams(init *tracee.Process, record slot, fds ...int32) error {
	if err := endStreams(init, fds...); err != nil {
		return err
	}
	if err := s.tree.writeSlot(s.index, record); err != nil {
		return err
	}
	return closeIn(init, fds)
}

// endStreams puts init's /dev/null in the place of each descriptor.
func endStreams(init *tracee.Process, fds ...int32) error {
	var calls []inject.Call
	for _, fd := range fds {
		if fd != noFD {
			calls = append(calls, inject.NewCall(unix.SYS_DUP2, 0, fd))
		}
	}
	return init.Run(calls...)
}

// edit calls change with the session's record while init is stopped, unless the session has been forgotten.
func (s *Session) edit(change func(init *tracee.Process, record slot) error) error {
	t := s.tree
	return t.inInit(t.ctx, func(init *tracee.Process) error {
		slots, err := t.readSlots(s.index, 1)
		if err != nil || t.Session(s.id) != s {
			return err
		}
		return change(init, slots[s.index])
	})
}

func closeIn(p *tracee.Process, fds []int32) error {
	var calls []inject.Call
	for _, fd := range fds {
		if fd != noFD {
			calls = append(calls, inject.NewCall(unix.SYS_CLOSE, fd))
		}
	}
	return p.Run(calls...)
}

func (s *Session) closeFiles() {
	s.cancel(errForgotten)
	<-s.done
	for _, f := range []*os.File{s.stdin, s.stdout, s.stderr, s.pidfd} {
		if f != nil {
			f.Close()
		}
	}
}
