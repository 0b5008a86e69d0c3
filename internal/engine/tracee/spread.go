package tracee

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A clone belongs to its parent's tracer, so one tracer would take every process of a restore
// through some 25 stops, one after another. Spread hands new processes to others.

// processesPerTracer is how many new processes make another tracer worth its start.
const processesPerTracer, restoreTracers = 4, 8

// Spread may give a process that [Thread.Clone] has just made to another tracer, so that calls in it
// need not wait for those in others. The group must be [Options.Direct], and otherwise idle.
func (p *Process) Spread() error {
	g, t := p.group, p.Threads[0]
	index := len(g.adopted) / processesPerTracer % min(restoreTracers, runtime.GOMAXPROCS(0))
	for index >= len(g.tracers) {
		g.addTracer(nil)
	}
	from, to := t.tracer, g.tracers[index]
	if from == to {
		return nil
	}
	err := t.do(t.park)
	if t.tracer = to; err == nil {
		err = t.do(func() error {
			to.threads = append(to.threads, t)
			seized := to.ask(t.order(unix.PTRACE_SEIZE, madeOptions), t.order(unix.PTRACE_INTERRUPT, 0))
			_, err := t.await()
			return errors.Join(seized, err)
		})
	}
	if err != nil {
		return fmt.Errorf("hand pid %d to another tracer: %w", p.NSPid, err)
	}
	return nil
}

// park lets go of a thread from [Thread.Clone], which pauses in a loop with every signal blocked. It runs on t's tracer.
func (t *Thread) park() error {
	regs, tr := t.Regs, t.tracer
	regs.Rip, regs.Orig_rax = t.Process.Scratch(), amd64.NoSyscall
	if _, err := t.Process.WriteAt(parkingCode, int64(regs.Rip)); err != nil {
		return err
	}
	tr.threads = slices.DeleteFunc(tr.threads, func(other *Thread) bool { return other == t })
	return tr.ask(t.masking(amd64.AllSignals), t.operation(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(&regs)), t.order(unix.PTRACE_DETACH, 0))
}
