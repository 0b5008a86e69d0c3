package tracee

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// interrupted returns the view of the thread that package restart works on. It shares the thread's Regs.
func (t *Thread) interrupted() *restart.Thread {
	return &restart.Thread{
		Tid: t.Tid, NSTid: t.NSTid, Regs: &t.Regs, Mask: t.Mask, Status: &t.Status, Switches: t.switches,
		JobStopped: t.jobStop != 0 && (t.Debug == nil || !t.Debug.Continued),
		Debugged:   t.Debug != nil, DebuggerListens: t.Debug != nil && t.Debug.Options&unix.PTRACE_O_TRACESECCOMP != 0,
		Notes: &t.notes, Process: processOf{t},
	}
}

// Portable returns the registers with which a copy of the thread carries on. See [restart.Thread.Portable].
func (t *Thread) Portable() (unix.PtraceRegs, error) { return t.interrupted().Portable() }

// Waiting reports whether the stop found the thread in a call that it goes back to.
func (t *Thread) Waiting() bool { return amd64.WillRestart(&t.Regs) }

// now reads the tree's monotonic clock.
func (g *Group) now() time.Duration { return hostproc.Monotonic() + g.options.ClockOffset }

// renewIdentities tells the restored threads that wait in the rest of a transfer which file they wait for.
func (g *Group) renewIdentities() {
	for _, p := range g.adopted {
		for _, t := range p.Threads {
			t.interrupted().RenewIdentity()
		}
	}
}

// processOf is a thread's [restart.Process].
type processOf struct{ thread *Thread }

func (p processOf) ReadAt(b []byte, addr int64) (int, error) { return p.thread.Process.ReadAt(b, addr) }
func (p processOf) WriteAt(b []byte, addr int64) (int, error) {
	return p.thread.Process.WriteAt(b, addr)
}
func (p processOf) CopyFD(fd int) (int, error) { return p.thread.Table().copyFD(fd) }
func (p processOf) HasSiblings() bool          { return len(p.thread.Process.Threads) > 1 }
func (p processOf) Now() time.Duration         { return p.thread.Process.group.now() }
func (p processOf) Gates() *restart.GateCache  { return &p.thread.Process.space.gates }

func (p processOf) Filters() (all seccomp.Filters, _ error) {
	t := p.thread
	for n := t.tracer.group.options.Filters; n < t.Status.SeccompFilters; n++ {
		code, _, err := t.SeccompFilter(n)
		if err != nil {
			return nil, err
		}
		all = append(all, code)
	}
	return all, nil
}

func (p processOf) LockMappings() (unlock func()) {
	mu := &p.thread.Process.space.mu
	mu.Lock()
	return mu.Unlock
}

func (p processOf) MapLocked(addr, size uint64, protection int) (bool, error) {
	r, err := p.thread.stepLocked(inject.NewCall(unix.SYS_MMAP, addr, size, protection, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, -1, 0))
	return err == nil && r.Err == nil, err
}
