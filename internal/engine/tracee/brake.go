package tracee

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

// A thread that does little but read the clock is outside the vDSO for a few nanoseconds at a time, which few
// interrupts hit. A brake is a hardware breakpoint at the address that its call returns to, which only counts.
// The thread then spends microseconds in the kernel on each return, and an interrupt finds it there.
//
// Unlike a debugger's breakpoint, a brake raises no signal and ends with this process. One in the wrong place does no harm.

// brakes are those of one stop, by thread. The zero value has none.
type brakes struct {
	mu sync.Mutex
	of map[pidns.HostPID]brake
}

type brake struct {
	at uint64
	fd int
}

// apply gives the stopped thread a brake, if the host has one to spare.
func (b *brakes) apply(t *Thread) {
	const execute, ip = 4, 8 // HW_BREAKPOINT_X, and the length that goes with it.
	at := t.returnFromVDSO()
	b.mu.Lock()
	defer b.mu.Unlock()
	old, had := b.of[t.Tid]
	if at == 0 || old.at == at {
		return
	}
	fd, err := unix.PerfEventOpen(&unix.PerfEventAttr{
		Type: unix.PERF_TYPE_BREAKPOINT, Size: unix.PERF_ATTR_SIZE_VER1, Bp_type: execute, Ext1: at, Ext2: ip,
		Bits: unix.PerfBitExcludeKernel | unix.PerfBitExcludeHv,
	}, int(t.Tid), -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return
	}
	if had {
		unix.Close(old.fd)
	} else if b.of == nil {
		b.of = map[pidns.HostPID]brake{}
	}
	b.of[t.Tid] = brake{at, fd}
}

func (b *brakes) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, brake := range b.of {
		unix.Close(brake.fd)
	}
	b.of = nil
}

// returnFromVDSO follows the vDSO's frame pointers to its caller, or returns 0. It is wrong at the very start and end of a function.
func (t *Thread) returnFromVDSO() uint64 {
	const deepest = 4
	var frame [16]byte
	for n, at := 0, t.Regs.Rbp; n < deepest && hostproc.ReadMemory(t.Tid, frame[:], at); n, at = n+1, le.Uint64(frame[:]) {
		if caller := le.Uint64(frame[8:]); !t.inVDSO(caller) {
			return caller
		}
	}
	return 0
}
