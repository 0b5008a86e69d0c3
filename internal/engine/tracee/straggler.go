package tracee

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// awaitTardy stops those of tids that [Options.Tardy] names, while all the others run. It returns the tree's threads as they are then.
func (s *stopper) awaitTardy(tids []pidns.HostPID) ([]pidns.HostPID, error) {
	tardy := slices.DeleteFunc(slices.Clone(s.options.Tardy), func(tid pidns.HostPID) bool { return !slices.Contains(tids, tid) })
	if len(tardy) == 0 {
		return tids, nil
	}
	s.wakings++
	err := s.seize(tardy, nil, false)
	until := time.Now().Add(s.options.TardyLimit)
	waits := func() bool {
		return err == nil && len(s.inState(running)) > 0 && time.Now().Before(until) && s.ctx.Err() == nil
	}
	for waits() {
		failure := s.options.Aside(func() {
			heldSince := time.Now()
			for b := ptrace.NewBackoff(); waits() && time.Since(heldSince) < stragglerLimit; b.Wait() {
				if err = s.onTracers((*tracer).gather, nil); len(s.inState(stopped)) == 0 {
					heldSince = time.Now()
				}
			}
		})
		if err = cmp.Or(err, failure); waits() { // Those that have stopped do not wait any longer for the rest.
			err = s.onTracers((*tracer).letGo, nil)
		}
	}
	_, tids, s.depths = s.roster.walk(s.root)
	s.roster.describeSleeps(s.options.ClockOffset)
	return tids, err
}

// letGo detaches the tracer's stopped threads before the group has been assembled.
func (tr *tracer) letGo() error {
	for _, t := range tr.threads {
		if t.state != stopped {
			continue
		} else if tr.group.rescue(t); t.lost {
			return fmt.Errorf("a call in pid %d has not returned: %w", t.NSTid, obstacle.Busy)
		} else if err := tr.detach(t); err != nil {
			return err
		}
	}
	return nil
}

// worthWaiting reports whether a failed stop should wait for a thread that it has interrupted.
// An interrupt cannot be taken back, and only a thread that stops can have it hidden.
func worthWaiting(tid pidns.HostPID) bool {
	status, err := hostproc.ReadStatus(tid)
	if err != nil || status.State != 'D' {
		// One that shows as asleep has yet to look for signals.
		return err == nil && (status.State == 'R' || status.State == 'S' || status.State == 't')
	}
	// It may wait for no more than a lock, such as its pipe's, and notice the interrupt then.
	nr, args, ok := hostproc.SleepingCall(tid)
	if !ok { // It has woken, or is in no call.
		call, err := hostproc.ReadFile(hostproc.Path(tid, "syscall"))
		return err == nil && !bytes.HasPrefix(call, []byte("-1"))
	}
	if restart.IsTransfer(nr) {
		return restart.FilesOf(nr) != 1 || nr == unix.SYS_SENDFILE || !isRegular(tid, int32(args[0]))
	}
	return restart.IsWait(nr)
}

// isRegular reports whether a thread's descriptor is for a regular file, whose reads and writes
// may take long and pass over an interrupt.
func isRegular(tid pidns.HostPID, fd int32) bool {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, hostproc.Path(tid, fmt.Sprint("fd/", fd)), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &st)
	return err == nil && st.Mode&unix.S_IFMT == unix.S_IFREG
}
