package tracee

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// The stop for a fork or an exec lies in a call that cannot be made again. A borrowed thread finishes that call, and is given
// back at a stand-in: the entry of an emulated call, with the event's siginfo and the call's result.
// No stand-in has the event's wait status or message, so a thread gets one only once its debugger has dealt with the event.
//
// The parent of a vfork could not stop again, so it stays with its debugger, and gets a stand-in only from a restore.
// See journal/stops-in-the-middle-of-a-call.md.

// lastingHold is how long a debugger must have held a thread. Shorter holds are waited out.
const lastingHold = 100 * time.Millisecond

// eventIn returns the event in the si_code of a stop, if that is one for which a stand-in can serve.
func eventIn(code int32) int {
	if event := int(code >> 8); code&0xff == int32(unix.SIGTRAP) && event >= unix.PTRACE_EVENT_FORK && event <= unix.PTRACE_EVENT_VFORK_DONE {
		return event
	}
	return 0
}

// A hold is where a traced thread was before any was borrowed. The zero value is any place but the middle of a call.
type hold struct {
	event   int           // The stop for this event is the kernel's own.
	vforked pidns.HostPID // The thread waits, or is about to wait, for the exec of this child.
}

// findHold returns an obstacle for a hold that may soon end, or of which the debugger may still need to learn something.
func (s *stopper) findHold(status hostproc.Status, tid pidns.HostPID, debugger *Thread) (h hold, err error) {
	if kernel.Load() != nil || status.State != 't' && status.State != 'D' {
		return h, nil
	}
	var r kernel.Reader
	task := r.Task(tid, 0)
	// gdb puts an event's siginfo back at the signal that ends a call of its own. That stop has no message.
	if info := task.Number("last_siginfo"); info != 0 && task.Number("ptrace_message") != 0 && task.Number("thread_info.syscall_work")&emulates == 0 {
		h.event = eventIn(int32(r.Number(info+8, 4)))
	}
	children, _ := hostproc.Children(tid) // A thread that has gone has none.
	if i := slices.IndexFunc(children, func(child pidns.HostPID) bool { return awaitsExec(tid, child) }); i >= 0 {
		h.vforked = children[i]
	}
	if r.Err != nil || h == (hold{}) {
		return hold{}, nil //nolint:nilerr // The loan tells of a thread that has gone.
	}
	if h.event == 0 {
		if !s.roster.hasLasted(tid) {
			return h, fmt.Errorf("it waits for the exec of a child: %w", obstacle.Busy)
		}
		return h, nil
	}
	newborn := func(other pidns.HostPID) bool { return isUnseenClone(other, task, debugger) }
	seen := task.Number("exit_code") == 0 && !slices.ContainsFunc(append(children, hostproc.ListThreads(status.Tgid)...), newborn)
	if !seen || !s.roster.hasLasted(tid) || !s.roster.rests(debugger.Tid) {
		return h, fmt.Errorf("the debugger is dealing with its event %d: %w", h.event, obstacle.Busy)
	}
	return h, nil
}

// isUnseenClone reports whether the thread tid is the one that parent has stopped to announce, and the debugger has yet to wait for its first stop.
func isUnseenClone(tid pidns.HostPID, parent kernel.Struct, debugger *Thread) bool {
	status, _ := hostproc.ReadStatus(tid) // One that has gone has no tracer.
	own, _ := hostproc.ReadStatus(debugger.Tid)
	if status.TracerPid != debugger.Tid || uint64(status.TidAt(own.Depth)) != parent.Number("ptrace_message") {
		return false
	}
	var r kernel.Reader
	task := r.Task(tid, 0)
	unrun := task.Address != parent.Address && r.Registers(task).Number("ip") == r.Registers(parent).Number("ip")
	return unrun && (status.State != 't' || task.Number("exit_code") != 0)
}

// hasLasted reports whether the thread has not run since a call of this for it, lastingHold ago or more.
func (r *Roster) hasLasted(tid pidns.HostPID) bool {
	seen := r.threads[tid]
	if seen == nil || !seen.lasts(tid) {
		return false
	}
	if seen.heldSince.IsZero() {
		seen.heldSince = time.Now()
	}
	return time.Since(seen.heldSince) >= lastingHold
}

// rests reports whether every thread of tid's process was asleep or stopped just before the stop.
func (r *Roster) rests(tid pidns.HostPID) bool {
	return !slices.ContainsFunc(hostproc.ListThreads(tid), func(tid pidns.HostPID) bool {
		seen := r.threads[tid]
		return seen == nil || seen.state != interruptible && seen.state&taskStopped == 0
	})
}

// inspectEvent describes the stand-in for the stop with that siginfo.
func (l *loan) inspectEvent(event int, info []byte) {
	l.Debug.Stop, l.Debug.Resume, l.Debug.Emulated, l.Debug.Info = AtEntry, 0, true, info
	if event == unix.PTRACE_EVENT_EXEC { // The kernel forgets the old program's only after this stop.
		l.Rseq = Rseq{}
	}
}

// finishEvent has the debugger lead the thread to the end of its call, whose result the stand-in keeps.
func (l *loan) finishEvent() error {
	var regs unix.PtraceRegs
	err := l.debugger.Run(l.request(unix.PTRACE_SETOPTIONS, 0, 0), l.request(unix.PTRACE_SYSCALL, 0, 0), l.await(unix.WNOWAIT),
		l.request(unix.PTRACE_GETREGS, 0, amd64.RegsBytes(&regs)))
	l.Regs.Rax = regs.Rax
	return err
}

// keepVforking counts the traced parent of a vfork as stopped, and leaves it with its debugger.
func (s *stopper) keepVforking(l *loan, child *Thread) error {
	if child == nil || child.state != stopped {
		return errVforking
	}
	var r kernel.Reader
	task, d := r.Task(l.Tid, 0), l.Debug
	l.readOptions(task)
	if l.hold.event != 0 {
		if _, err := l.inspect(0); err != nil {
			return err
		}
	} else if d.Stop, d.Emulated, d.Resume = AtEntry, true, resumeRequest(task); hasWatchpoints(task) || task.Number("thread_info.syscall_work")&(emulates|steps) != 0 {
		return errVforking // It takes no request that would tell more.
	} else if err := l.inspectJob(0); err != nil {
		return err
	}
	call := r.Registers(task).Number("orig_ax")
	if r.Err != nil || !l.holdVforking(child) {
		return errors.Join(r.Err, errVforking)
	}
	l.Regs.Orig_rax = call
	return l.tracer.do(func() error {
		s.threads[l.Tid], l.tracer.threads = l.Thread, append(l.tracer.threads, l.Thread)
		return nil
	})
}
