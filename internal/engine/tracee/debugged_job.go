package tracee

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// No mask keeps a borrowed thread from taking a SIGSTOP, or its part in its job's stop.
// Its debugger would miss those, and the thread would run on. This file sees that it misses none.

// A jobState is how far job control has stopped a process.
type jobState int

const (
	jobRuns jobState = iota
	jobStopping
	jobStopped
)

const stopBit = 1 << (unix.SIGSTOP - 1)

func jobOf(r *kernel.Reader, task kernel.Struct) jobState {
	const stopped = 1 // SIGNAL_STOP_STOPPED
	switch signals := task.Number("signal"); {
	case r.Field("signal_struct", signals, "group_stop_count") != 0:
		return jobStopping
	case r.Field("signal_struct", signals, "flags")&stopped != 0:
		return jobStopped
	}
	return jobRuns
}

// readJob returns the state of the thread's job, and whether the thread has yet to take its part in a stop.
func (l *loan) readJob() (job jobState, owesPart bool) {
	const stopPending = 1 << 17 // JOBCTL_STOP_PENDING
	var r kernel.Reader         // Any request tells of a thread that has gone.
	task := r.Task(l.Tid, 0)
	job = jobOf(&r, task)
	return job, r.Field("task_struct", task.Address, "jobctl")&stopPending != 0
}

// inspectJob completes Debug, or waits out a stop that is under way. stray is the pause's own signal that the thread has yet to take.
func (l *loan) inspectJob(stray unix.Signal) error {
	d := l.Debug
	status, err := hostproc.ReadStatus(l.Tid)
	if err != nil || d.listens() {
		return err
	}
	job, owesPart := l.readJob()
	waits := status.Pending&stopBit != 0 && stray != unix.SIGSTOP
	d.Continued, d.StopWaits = job == jobStopped, waits && !d.Seized && stray == 0
	if job == jobStopping || owesPart || waits != d.StopWaits || status.SharedPending&stopBit != 0 || d.Stop == AtJobStop && !d.Continued {
		return fmt.Errorf("job control is stopping it: %w", obstacle.Busy)
	}
	return nil
}

// joinJobStop returns the debugger's calls that take a newly attached thread to its job's stop. A seized one is there already.
// Any other takes its attach's SIGSTOP, which asks its siblings to stop once more: see [loan.rejoinJobStop].
func (l *loan) joinJobStop() []inject.Call {
	if job, _ := l.readJob(); l.Debug.Seized || job == jobRuns {
		return nil
	}
	return []inject.Call{l.request(unix.PTRACE_CONT, 0, int(unix.SIGSTOP)), l.await(unix.WNOWAIT)}
}

// rejoinJobStop has a thread that is back at its job's stop take the part that a sibling's return has asked of it.
func (l *loan) rejoinJobStop() error {
	job, owesPart := l.readJob()
	switch {
	case job == jobRuns && l.Debug.Seized && l.Debug.Reported: // The debugger must hear of a SIGCONT in the pause once it listens.
		return unix.Kill(int(l.Tid), unix.SIGCONT)
	case !owesPart:
		return nil
	case l.Debug.Reported:
		return l.debugger.Run(l.request(unix.PTRACE_CONT, 0, 0), l.await(0))
	}
	return l.debugger.Run(l.request(unix.PTRACE_CONT, 0, 0), l.await(unix.WNOWAIT))
}

// repeatStop sends a thread that has been given back the SIGSTOP that waited for it, or one for a stop that it has joined during the loan.
func (l *loan) repeatStop() error {
	d := l.Debug
	job, owesPart := l.readJob()
	missed := job != jobRuns && !owesPart && !d.Continued && !d.listens()
	if !missed && !d.StopWaits {
		return nil
	}
	status, err := hostproc.ReadStatus(l.Tid)
	if err == nil {
		err = unix.Tgkill(int(status.Tgid), int(l.Tid), unix.SIGSTOP)
	}
	if job, _ = l.readJob(); err != nil || d.StopWaits || job != jobRuns {
		return err
	}
	// A SIGCONT has just come. It takes only earlier signals away.
	if status, err = hostproc.ReadStatus(l.Tid); status.Pending&stopBit != 0 {
		return unix.Kill(int(status.Tgid), unix.SIGCONT)
	}
	return err
}
