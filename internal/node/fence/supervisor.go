package fence

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cilium/ebpf"
	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/batch"
)

const (
	checkEvery = 250 * time.Millisecond
	// A watchdog that takes longer than this to answer is taken to hang.
	answerTimeout = 2 * time.Second
	startTimeout  = 30 * time.Second
)

// A supervisor keeps one working watchdog on duty, from inside the worker.
type supervisor struct {
	table  *ebpf.Map
	log    string
	nudges chan struct{}
	// mended is called, in a goroutine of its own, after a watchdog has ended a freeze that it had not made.
	mended func()
	// passes lets the actors that are admitted together share one pass of the watchdog, which looks at all of them.
	passes batch.Shared[struct{}]

	mu      sync.Mutex
	closed  bool
	process *os.Process // nil before the first start
	socket  *os.File
	exited  chan struct{}
}

func supervise(table *ebpf.Map, log string, mended func()) (*supervisor, error) {
	s := &supervisor{table: table, log: log, nudges: make(chan struct{}, 1), mended: mended}
	if err := s.sync(); err != nil {
		s.close(true)
		return nil, err
	}
	go func() {
		tick := time.NewTicker(checkEvery)
		defer tick.Stop()
		for {
			select {
			case <-tick.C:
			case <-s.nudges:
			}
			if err := s.sync(); errors.Is(err, errClosed) {
				return
			} else if err != nil {
				slog.Error("actors have no watchdog", "error", err)
			}
		}
	}()
	return s, nil
}

var errClosed = errors.New("the fence is closed")

// nudge asks for a sync without waiting for it.
func (s *supervisor) nudge() {
	select {
	case s.nudges <- struct{}{}:
	default:
	}
}

// sync returns once a watchdog has applied the table as it is now. It replaces
// a watchdog that has died or hangs.
func (s *supervisor) sync() error {
	_, err := s.passes.Join(func() (struct{}, error) { return struct{}{}, s.pass() }).Wait(context.Background())
	return err
}

func (s *supervisor) pass() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return errClosed
	}
	old, oldExited := s.process, s.exited
	if old != nil {
		err := s.askLocked(answerTimeout)
		if err == nil {
			return nil
		}
		slog.Warn("replacing the watchdog", "error", err)
		s.socket.Close()
	}
	err := s.startLocked()
	if err == nil {
		err = s.askLocked(startTimeout)
	}
	if old != nil {
		// The old watchdog may just have been slow, so it lives until its successor has started.
		// Its last write can land until it has ended, so the successor then applies the table again.
		_ = old.Kill() // It may be dead already.
		select {
		case <-oldExited:
		case <-time.After(answerTimeout): // A later pass undoes that write.
		}
		if err == nil {
			err = s.askLocked(startTimeout)
		}
	}
	if err != nil {
		s.socket.Close() // a late answer must not pass for the next one
		return fmt.Errorf("start watchdog (see %s): %w", s.log, err)
	}
	return nil
}

func (s *supervisor) askLocked(timeout time.Duration) error {
	if err := s.socket.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := s.socket.Write([]byte{0}); err != nil {
		return err
	}
	var answer [1]byte
	_, err := s.socket.Read(answer[:])
	if answer[0] == answerMended {
		go s.mended()
	}
	return err
}

func (s *supervisor) startLocked() error {
	log, err := os.OpenFile(s.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	fd, err := unix.FcntlInt(uintptr(s.table.FD()), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	table := os.NewFile(uintptr(fd), "table")
	defer table.Close()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return err
	}
	near, far := os.NewFile(uintptr(pair[0]), "watchdog"), os.NewFile(uintptr(pair[1]), "worker")
	defer far.Close()

	cmd := reexec.Command(watchdogName)
	cmd.Dir, cmd.Stderr, cmd.ExtraFiles = "/", log, []*os.File{table, far}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // and no signal at the worker's death
	if err := cmd.Start(); err != nil {
		near.Close()
		return err
	}
	exited := make(chan struct{})
	s.process, s.socket, s.exited = cmd.Process, near, exited
	go func() {
		_ = cmd.Wait() // sync reports the loss
		close(exited)
		s.nudge()
	}()
	return nil
}

// close ends the supervision, and with stop the watchdog too.
func (s *supervisor) close(stop bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	if s.process == nil {
		return
	}
	s.socket.Close()
	if stop {
		_ = s.process.Kill() // it may be dead already
		<-s.exited
	}
}
