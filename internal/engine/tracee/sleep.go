package tracee

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// A Sleep is a thread's wait in a call that has had no effect so far. It is read from the kernel's
// memory, and tells what a stop would find if it interrupted that call. It never changes.
type Sleep struct {
	// Regs are what [Thread.Portable] would return.
	Regs unix.PtraceRegs
	Mask uint64
	Rseq Rseq

	pulse     pulse
	stopped   unix.PtraceRegs // What the thread's Regs would be.
	tagged    bool            // An earlier stop has seen this call.
	exposed   bool            // Something other than a thread of the tree, or its timeout, can end it.
	fragile   bool            // Any wake makes it fail.
	remainder restart.Remainder
	deadline  time.Duration // On the caller's monotonic clock, or 0.
}

// sleepOf describes the sleep of the thread tid, which had that pulse, and its held file. Either may be nil.
// offset is the tree's monotonic clock less the caller's.
func sleepOf(tid pidns.HostPID, p pulse, offset time.Duration) (*Sleep, *heldFile) {
	const userCS64, trapFlag, selector, compatCall = 0x33, 0x100, 0xffff, 2
	v := tasks()
	var r kernel.Reader
	row, now := v.sleep.read(tid, p.address, nil)
	stack := r.Stack(p.address, row.Word(v.stack, 0), row.Word(v.stack, 1))
	s := &Sleep{pulse: p, Rseq: Rseq{row.Word(v.rseq, 0), uint32(row.Word(v.rseq, 1)), uint32(row.Word(v.rseq, 2))}}
	regs := &s.stopped
	copy(amd64.RegsBytes(regs), stack.Registers())
	regs.Cs, regs.Ss = regs.Cs&selector, regs.Ss&selector
	copy(amd64.RegsBytes(regs)[21*8:], row.Bytes(v.segments))
	if now != p || r.Err != nil || regs.Cs != userCS64 || !settable(regs) || regs.Eflags&trapFlag != 0 || int64(regs.Rax) != -int64(unix.ENOSYS) || row.Word(v.stack, 2)&compatCall != 0 {
		return nil, nil // The last two tell a SYSCALL instruction from a fault and from INT 0x80.
	}
	nr, known := restart.OriginalCall(regs)
	if s.tagged = restart.HasTag(regs); !known {
		return nil, nil
	}
	kind, known := restart.KindOf(tid, nr, regs)
	if known && kind.HasTimeout() {
		s.deadline, known = deadlineOf(&r, stack)
	}
	s.remainder = restart.RemainderOf(tid, regs)
	hold := heldFileOf(tid, p, nr, regs, stack)
	if r.Err != nil || !p.lasts(tid) {
		return nil, nil
	} else if !known {
		return nil, hold
	}
	s.exposed, s.Mask = kind.Exposed, row.Word(v.masks, 0)
	if nr == unix.SYS_RT_SIGTIMEDWAIT {
		s.Mask = row.Word(v.masks, 1)
	} else if nr == unix.SYS_RT_SIGSUSPEND || row.Word(v.masks, 3) != 0 { // The first sets that flag only as it wakes.
		s.Mask = row.Word(v.masks, 2)
	}
	s.fragile = kind.Restart == amd64.RestartNoHand && restart.FailsOnStop(nr)
	s.deadline = kind.Interrupt(regs, nr, s.deadline, offset)
	s.Regs, _ = (&restart.Thread{Regs: regs, Notes: new(restart.Notes)}).Portable() // Its only error is for a call that is not known.
	return s, hold
}

func deadlineOf(r *kernel.Reader, stack kernel.Stack) (deadline time.Duration, found bool) {
	var now unix.Timespec
	clock, at, found := r.Timeout(stack)
	if !found || clock == unix.CLOCK_MONOTONIC {
		return at, found
	}
	err := unix.ClockGettime(clock, &now)
	return hostproc.Monotonic() + min(at-time.Duration(now.Nano()), 1<<62), err == nil
}
