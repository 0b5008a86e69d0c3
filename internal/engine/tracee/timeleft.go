package tracee

import (
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// TimeLeft returns how long a running thread's wait has until its timeout, or 0 if the kernel does not show that.
// offset is the tree's monotonic clock less the caller's.
func TimeLeft(tid pidns.HostPID, offset time.Duration) time.Duration {
	if tasks() == nil {
		return 0
	}
	_, p := tasks().pulse.read(tid, new(kernel.Reader).FindTask(tid), nil)
	if p.state != interruptible {
		return 0
	}
	s, _ := sleepOf(tid, p, offset)
	if s == nil {
		return 0
	}
	return max(s.deadline-hostproc.Monotonic(), 0)
}

// AlarmLeft returns the time to the SIGALRM that a process has asked for, if the kernel shows one.
func AlarmLeft(pid pidns.HostPID) (_ time.Duration, armed bool) {
	if tasks() == nil {
		return 0, false
	}
	var r kernel.Reader
	signal := r.Task(pid, 0).Follow("signal", "signal_struct")
	queued, at := signal.Number("real_timer.is_queued|real_timer.state"), signal.Number("real_timer._softexpires")
	return max(time.Duration(at)-hostproc.Monotonic(), 0), r.Err == nil && queued == 1
}
