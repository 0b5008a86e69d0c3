package tracee

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/helper"
)

// A seize waits without a limit for an exec in that process, and no signal ends the wait. The exec in turn waits
// for its file, and for tracers to reap the threads that it has killed. See journal/bugs/a-seize-waits-for-an-exec.md.

// abortSeize makes the seize fail that the ptrace server's thread tid waits in, if any. The kernel restarts that
// call after an interrupt, so the thread is stopped and given options that no kernel takes.
func abortSeize(tid pidns.HostPID) {
	const patience = 500 * time.Millisecond
	if nr, args, ok := sleepingCall(tid); !ok || nr != unix.SYS_PTRACE || args[0] != unix.PTRACE_SEIZE {
		return
	}
	_ = helper.OnOwnThread(func() error { // After an error the seize waits on, and the caller comes again.
		if err := unix.PtraceSeize(int(tid)); err != nil {
			return err
		}
		var regs unix.PtraceRegs
		err := unix.PtraceInterrupt(int(tid))
		for b := newBackoff(); err == nil && unix.PtraceGetRegs(int(tid), &regs) != nil && b.elapsed() < patience; {
			b.wait()
		}
		if regs.Orig_rax == unix.SYS_PTRACE && regs.Rdi == unix.PTRACE_SEIZE && regs.Rax == restartAlways {
			regs.R10 = ^uint64(0)
			_ = unix.PtraceSetRegs(int(tid), &regs) // Likewise.
		}
		return unix.PtraceDetach(int(tid))
	})
}

// serverTracers holds the ptrace server's tracers as its keys.
var serverTracers sync.Map

// reapServed collects the dead among all that the ptrace server has seized. A worker sees to that while it lives: see [stopper.spread].
func reapServed() {
	for key := range serverTracers.Range {
		g := key.(*serverTracer)
		g.servedMu.Lock()
		tids := slices.Collect(maps.Keys(g.served))
		g.servedMu.Unlock()
		for _, tid := range tids {
			_, _ = peek(direct{}, tid) // Its tracer's next poll finds it gone.
		}
	}
}
