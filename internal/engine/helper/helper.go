// Package helper starts the processes that finish a worker's dealings with its actors if it dies.
// Each is this binary under another name. It starts when first needed, and ends after its connection does.
package helper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/timers"
)

// ErrStarting is returned until a helper is ready.
var ErrStarting = errors.New("it is still starting")

// An Process is this process's link to one such process. Goroutines may share it.
type Process struct {
	name string

	mu   sync.Mutex
	last *start
}

// A start is one attempt to run the helper. Its outcome is set once done is closed.
type start struct {
	done    chan struct{}
	conn    *os.File
	process *os.Process
	err     error
}

// New registers a helper, in which serve is given the other end of the connection, a Unix
// stream socket. Call it only to initialise a package's variable.
func New(name string, serve func(conn *os.File)) *Process {
	reexec.Register(name, func() {
		signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP)
		_ = priority.Raise()                 // The worker has warned of a refusal.
		timers.Pulse(250 * time.Millisecond) // Each beat costs an idle helper a quarter of a millisecond.
		if _, err := os.Stdin.Write([]byte{0}); err == nil {
			serve(os.Stdin)
		}
	})
	return &Process{name: name}
}

// Conn returns the connection to a helper that is ready, and starts one if there is none. It waits
// for that only so long, because a caller that holds off forks holds off the start too.
// The helper must send nothing unasked, and the caller must not close the connection.
func (a *Process) Conn(patience time.Duration) (*os.File, error) {
	s := a.current()
	select {
	case <-s.done:
	default:
		select {
		case <-s.done:
		case <-time.After(patience):
			return nil, fmt.Errorf("%s: %w", a.name, ErrStarting)
		}
	}
	if s.err != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.last == s {
			a.last = nil
		}
		return nil, fmt.Errorf("start %s: %w", a.name, s.err)
	}
	return s.conn, nil
}

// Kill ends the helper behind a connection from Conn, if it still runs. The next Conn starts another.
func (a *Process) Kill(conn *os.File) { a.signal(conn, unix.SIGKILL) }

// Continue lets that helper go on, in case a signal has stopped it.
func (a *Process) Continue(conn *os.File) { a.signal(conn, unix.SIGCONT) }

// ContinueAfter is how long a helper may be silent before it is worth that.
const ContinueAfter = time.Second

func (a *Process) signal(conn *os.File, sig unix.Signal) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil {
		return
	}
	select {
	case <-a.last.done:
		if a.last.conn != conn {
			return
		}
		if _ = a.last.process.Signal(sig); sig == unix.SIGKILL { // It may have ended by itself.
			a.last = nil
		}
	default:
	}
}

// Hasten has that helper continued, and after so long killed, until done is called. Time in which this process stands still does not count.
func (a *Process) Hasten(conn *os.File, patience time.Duration) (done func()) {
	ctx, done := context.WithCancel(context.Background())
	go func() {
		for left := patience; timers.Sleep(ctx, ContinueAfter) == nil; left -= ContinueAfter {
			if a.Continue(conn); left <= 0 {
				a.Kill(conn)
			}
		}
	}()
	return done
}

func (a *Process) current() *start {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil || a.last.ended() {
		s := &start{done: make(chan struct{})}
		a.last = s
		go func() {
			defer close(s.done)
			s.conn, s.process, s.err = a.start()
		}()
	}
	return a.last
}

// ended reports whether the helper has run and is gone. The garbage collector closes its connection.
func (s *start) ended() bool {
	select {
	case <-s.done:
	default:
		return false
	}
	if s.err != nil {
		return false
	}
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(s.conn.Fd()), Events: unix.POLLRDHUP}}, 0)
	return n > 0
}

// start returns once the helper is ready, so that it never begins a request long after
// the caller has died and the actor has run on.
func (a *Process) start() (*os.File, *os.Process, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), a.name), os.NewFile(uintptr(pair[1]), "worker")
	cmd := reexec.Command(a.name)
	cmd.Stdin, cmd.Dir = theirs, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // and no signal at the parent's death
	err = cmd.Start()
	theirs.Close()
	if err == nil {
		go cmd.Wait() //nolint:errcheck // Its end shows on the connection.
		_, err = ours.Read(make([]byte, 1))
	}
	if err != nil {
		ours.Close()
		return nil, nil, err
	}
	return ours, cmd.Process, nil
}

// SendFDs sends one byte with copies of the descriptors.
func SendFDs(conn *os.File, fds ...int) error {
	for {
		if err := unix.Sendmsg(int(conn.Fd()), []byte{0}, unix.UnixRights(fds...), nil, unix.MSG_NOSIGNAL); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

// MaxFDs is how many descriptors can be sent at once.
const MaxFDs = 253

// ReceiveFDs takes what [SendFDs] has sent. It returns none at the end of the connection.
func ReceiveFDs(conn *os.File) (fds []int) {
	oob := make([]byte, unix.CmsgSpace(MaxFDs*4))
	_, n, _, _, err := unix.Recvmsg(int(conn.Fd()), make([]byte, 1), oob, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return nil
	}
	if messages, _ := unix.ParseSocketControlMessage(oob[:n]); len(messages) == 1 {
		fds, _ = unix.ParseUnixRights(&messages[0])
	}
	return fds
}
