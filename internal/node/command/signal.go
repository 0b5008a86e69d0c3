package command

import (
	"errors"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
)

// ErrSignalInDoubt refuses a signal that might be doubled.
var ErrSignalInDoubt = errors.New("the worker was killed while it sent the signal, which may have arrived: check that, and use a new request id to send it again")

// Signal sends sig to the command's process group.
func (c *Command) Signal(sig syscall.Signal) error { return c.SignalFor("", sig) }

// SignalFor is Signal for a request that [Set.Once] is serving. No cut has the signal without the record that it was sent.
func (c *Command) SignalFor(request string, sig syscall.Signal) error {
	s, begun, harmless := c.set, hashRequest("begun "+request), sig == syscall.SIGKILL // A second one changes nothing.
	return c.whileRunning(func(p Process) error {
		if request != "" && !harmless {
			if found, err := s.inPast(begun); found {
				return ErrSignalInDoubt
			} else if err != nil {
				return err
			}
		}
		if sig == syscall.SIGKILL {
			defer c.killed()
		}
		return p.SignalGroup(sig, func(sent bool) error {
			switch {
			case request == "", !sent && harmless:
				return nil
			case sent:
				return s.record(hashOnce(request))
			}
			return s.record(begun)
		})
	})
}

// timeOut kills the command's first process. It tries again while the actor is frozen, until the instance or the command ends.
func (c *Command) timeOut() {
	defer c.killed()
	_ = retry.Do(c.ctx, 10*time.Millisecond, time.Second, func() error { return c.whileRunning(Process.KillFirst) })
}
