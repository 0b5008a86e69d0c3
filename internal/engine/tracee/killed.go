package tracee

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// A debugger at its prompt hears only at its next command that its program has been killed. Until then
// every thread of that is a zombie which it traces. They are saved as one zombie, with its debugger.
// After any other end, a debugger that is the parent waits as for any child, so that is saved as a plain zombie.
// The remaining ends come while the debugger waits for one, and so pass.

// endedUnderParent reports whether a traced zombie is a whole process, which a plain one can stand for.
func endedUnderParent(status hostproc.Status) bool {
	debugger, err := hostproc.ReadStatus(status.TracerPid)
	stat, _ := hostproc.ReadStat(status.Tgid) // One that has gone has no signal.
	return err == nil && status.Threads == 1 && debugger.Tgid == status.PPid && stat.ExitSignal == int(unix.SIGCHLD)
}

// killedUnderDebugger reports whether SIGKILL has left a process so.
func (s *stopper) killedUnderDebugger(pid pidns.HostPID) bool {
	tids := hostproc.ListThreads(pid)
	return len(tids) > 0 && !slices.ContainsFunc(tids, func(tid pidns.HostPID) bool {
		status, _ := hostproc.ReadStatus(tid) // One that has gone has no state.
		stat, _ := hostproc.ReadStat(tid)
		return status.State != 'Z' || stat.ExitCode != int(unix.SIGKILL) || s.homeOf(status.TracerPid) != s.namespace
	})
}

// KillUnder is [Process.Kill] for a process from [Thread.Clone], whose end the debugger is then the first to hear of.
func (p *Process) KillUnder(debugger *Thread) error {
	defer p.close()
	t := p.Threads[0]
	if err := t.do(t.park); err != nil {
		return err
	}
	t.state = ended
	_, err := debugger.Call(unix.SYS_PTRACE, unix.PTRACE_SEIZE, debugger.PidOf(p), 0, 0)
	if errors.Is(err, unix.EPERM) {
		err = nil // This host lets no program attach, so only its parent hears of it.
	}
	if err := errors.Join(err, unix.Kill(int(p.Tgid), unix.SIGKILL)); err != nil {
		return fmt.Errorf("kill pid %d under its debugger: %w", p.NSPid, err)
	}
	for b := ptrace.NewBackoff(); p.group.ctx.Err() == nil; b.Wait() {
		if s, err := hostproc.ReadStatus(t.Tid); err != nil || s.State == 'Z' {
			return nil //nolint:nilerr // A parent that ignores its children has reaped it.
		}
	}
	return p.group.ctx.Err()
}
