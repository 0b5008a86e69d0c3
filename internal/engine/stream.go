package engine

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// lateLimit bounds what ReadOutput returns after the command's end. It is what two pipes
// can hold, so only the output of processes that were left behind is cut short.
const lateLimit = 2 << 20

// reopeningStep is how often a terminal that nobody has open is read.
const reopeningStep = 100 * time.Millisecond

// A Conduit makes the single calls that move a session's bytes. None may wait for the stream to be ready.
type Conduit interface {
	Read(fd int, stderr bool, p []byte) (int, error)
	Write(fd int, p []byte) (int, error)
}

// Direct is the conduit that a session has at first.
type Direct struct{}

func (Direct) Read(fd int, _ bool, p []byte) (int, error) { return unix.Read(fd, p) }
func (Direct) Write(fd int, p []byte) (int, error)        { return unix.Write(fd, p) }

// Through sets the session's conduit, before its streams are first used.
func (s *Session) Through(c Conduit) { s.conduit = c }

// Copy copies both outputs until no process holds them any more. No cut falls between a
// read and its write, so at a cut the writers hold exactly what the command has written
// and the cut lacks. The writers must not block, because a cut waits for them.
func (s *Session) Copy(ctx context.Context, stdout, stderr io.Writer) error {
	for buf := make([]byte, 32<<10); ; {
		err := s.read(ctx, nil, buf, func(n int, isStderr bool) (err error) {
			if isStderr {
				_, err = stderr.Write(buf[:n])
			} else {
				_, err = stdout.Write(buf[:n])
			}
			return err
		})
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// ReadOutput reads once from either output into p, and calls deliver before any cut can fall.
// It gives io.EOF once no process holds the outputs, or the command has ended and they are
// empty. A terminal has only the one output, which the command can open again for as long as it runs.
func (s *Session) ReadOutput(ctx context.Context, p []byte, deliver func(n int, stderr bool) error) error {
	if s.late.Load() > lateLimit {
		return io.EOF
	}
	return s.read(ctx, s.done, p, func(n int, stderr bool) error {
		if chans.IsClosed(s.done) {
			s.late.Add(int64(n))
		}
		return deliver(n, stderr)
	})
}

// ReadAllOutput is ReadOutput, but goes on after the command's end for as long as a process holds the outputs.
func (s *Session) ReadAllOutput(ctx context.Context, p []byte, deliver func(n int, stderr bool) error) error {
	return s.read(ctx, nil, p, deliver)
}

// read reads once from an output, and calls deliver before any pause can begin. It gives
// io.EOF when the outputs have ended, or are empty after until is closed.
func (s *Session) read(ctx context.Context, until <-chan struct{}, p []byte, deliver func(n int, stderr bool) error) error {
	for {
		last := chans.IsClosed(until)
		outputs := []*os.File{s.stdout, s.stderr}
		if s.turn.Add(1)%2 == 0 { // Neither output may starve the other.
			outputs[0], outputs[1] = outputs[1], outputs[0]
		}
		var open []*os.File
		for _, f := range outputs {
			if f == nil {
				continue
			}
			var n int
			var delivery error
			err := s.outsidePause(ctx, f, func(fd int) (err error) {
				if !readable(fd) { // Unlike a read, that takes no lock of the actor's.
					return unix.EAGAIN
				}
				if s.tty && until != nil && !last && deserted(fd) { // A read of a terminal is costly.
					return unix.EIO
				}
				if n, err = s.conduit.Read(fd, f == s.stderr, p); n > 0 {
					delivery = deliver(n, f == s.stderr)
				}
				return err
			})
			switch {
			case n > 0:
				return delivery
			case errors.Is(err, unix.EAGAIN):
				open = append(open, f)
			case err != nil && !errors.Is(err, unix.EIO): // That is a terminal which nobody has open.
				return err
			}
		}
		var err error
		switch {
		case last:
			err = io.EOF
		case len(open) > 0:
			err = s.await(ctx, until, unix.EPOLLIN, open...)
		case s.tty && until != nil:
			err = s.awaitReopening(ctx, until)
		default:
			err = io.EOF
		}
		if err != nil {
			return err
		}
	}
}

// awaitReopening waits for a while. A terminal that nobody has open counts as ready, so no event tells of its next output.
func (s *Session) awaitReopening(ctx context.Context, until <-chan struct{}) error {
	select {
	case <-time.After(reopeningStep):
	case <-until:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
	return nil
}

// WriteInput writes to the command's input, never during a pause, and returns exactly how
// much it wrote. Without an input it gives io.ErrClosedPipe.
func (s *Session) WriteInput(ctx context.Context, p []byte) (int, error) {
	return s.WriteInputNoting(ctx, p, func(int) {})
}

// WriteInputNoting is WriteInput, and tells wrote of each piece before any cut can fall.
func (s *Session) WriteInputNoting(ctx context.Context, p []byte, wrote func(n int)) (done int, err error) {
	f := s.stdin
	if s.tty {
		f = s.stdout
	}
	for done < len(p) && err == nil {
		if f == nil {
			return 0, io.ErrClosedPipe
		}
		err = s.outsidePause(ctx, f, func(fd int) error {
			n, err := s.conduit.Write(fd, p[done:])
			if n > 0 {
				done += n
				wrote(n)
			}
			return err
		})
		if errors.Is(err, unix.EAGAIN) {
			err = s.await(ctx, nil, unix.EPOLLOUT, f)
		}
	}
	return done, err
}

// CloseInput ends the command's input for good. It does nothing to a terminal, whose
// input only the end-of-file character ends.
func (s *Session) CloseInput() error {
	if s.stdin == nil {
		return nil
	}
	defer s.tree.closeStreams(func() { s.stdin.Close() })
	return s.edit(func(init *tracee.Process, record slot) error {
		fd := record.Stdin
		record.Stdin = noFD
		return s.dropStreams(init, record, fd)
	})
}

// outsidePause runs op, which must not block, while the tree is not stopped.
func (s *Session) outsidePause(ctx context.Context, f *os.File, op func(fd int) error) error {
	if err := s.tree.streams.enter(ctx); err != nil {
		return err
	}
	defer s.tree.streams.leave()
	if err := context.Cause(s.ctx); err != nil {
		return err
	}
	stuck := time.AfterFunc(stuckAfter, s.tree.dislodge)
	err := control(f, op)
	stuck.Stop()
	if err == nil {
		s.tree.moved.Add(1)
	}
	return err
}

// await returns when one of files may be ready for events, or until is closed.
func (s *Session) await(ctx context.Context, until <-chan struct{}, events uint32, files ...*os.File) error {
	// An epoll set lets the runtime wait for several files, and be interrupted by closing it.
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = unix.SetNonblock(set, true)
	waiter := os.NewFile(uintptr(set), "streams")
	defer waiter.Close()
	for _, f := range files {
		err = errors.Join(err, control(f, func(fd int) error {
			return unix.EpollCtl(set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events})
		}))
	}
	if err != nil {
		return errors.Join(context.Cause(s.ctx), err)
	}
	ready := make(chan struct{})
	go func() {
		defer close(ready)
		awaitReadable(waiter)
	}()
	select {
	case <-ready:
	case <-until:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
	return nil
}

// awaitReadable returns when f is readable, closed or past its deadline.
func awaitReadable(f *os.File) {
	conn, err := f.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Read(func(fd uintptr) bool { return readable(int(fd)) })
}

// readable reports false only if a read would have to wait.
func readable(fd int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return n != 0
}

// deserted reports whether a terminal is empty, and nobody has it open.
func deserted(master int) bool {
	fds := []unix.PollFd{{Fd: int32(master), Events: unix.POLLIN}}
	_, _ = unix.Poll(fds, 0) // Then the read tells.
	return fds[0].Revents == unix.POLLHUP
}
