package tracee

import (
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// A Thread is a stopped thread, as far as the call that it was interrupted in goes.
type midCall struct {
	Tid   pidns.HostPID
	NSTid pidns.ActorPID
	// Regs are those that it is to go on with. The methods change them, and the caller then sets them.
	Regs *unix.PtraceRegs
	// Mask is the signal mask that it is to go on with.
	Mask uint64
	// Status and Switches, its voluntary context switches, are from when it stopped.
	Status   *Status
	Switches int
	// JobStopped says that job control, and not the tracer, has interrupted it.
	JobStopped bool
	// Debugged says that a program traces it, and DebuggerListens that this hears from its seccomp filters.
	Debugged, DebuggerListens bool
	Notes                     *Notes
	Process                   midProcess
}

// Notes are what the tracer keeps for a [Thread] until it lets it go. The zero value has none.
type Notes struct {
	unseen    bool      // It is in restart_syscall, and was not seen asleep there.
	remainder remainder // What the stop has overwritten, until the thread is set to put it back.
}

// OwesRemainder reports whether [Thread.KeepRemainder] is still to be called.
func (n *Notes) OwesRemainder() bool { return n.remainder.address != 0 }

// A Process is what a [Thread] needs of its process and its tracer.
type midProcess interface {
	// These ignore the memory's protection.
	io.ReaderAt
	io.WriterAt
	// CopyFD returns a copy, which the caller must close, of one of the thread's descriptors.
	CopyFD(fd int) (int, error)
	// Filters returns the thread's seccomp filters, apart from the sandbox's.
	Filters() (filters, error)
	// HasSiblings reports whether the process has other threads.
	HasSiblings() bool
	// Now reads the process's monotonic clock.
	Now() time.Duration
	// LockMappings keeps other threads of the tracer from adding any.
	LockMappings() (unlock func())
	// MapLocked adds private memory at addr, and reports whether the kernel has let it.
	MapLocked(addr, size uint64, protection int) (bool, error)
	// Gates returns the cache of its address space.
	Gates() *GateCache
}

// Hide changes the registers so that the stop does not show in the call's result or its length. n is what was seen
// of the thread before the stop. again says that this stop has been hidden from it once already.
// Precondition: [Thread.Unwind] has left it in a call.
func (t *midCall) Hide(n nap, again bool) error {
	err := t.finishTransfer()
	if t.noteRemainder(n); !again {
		t.keepReceiptDeadline(n)
	}
	t.keepDeadline(n)
	t.keepWaiting()
	t.markSeen()
	return err
}

// willRestart reports whether a stopped thread with these registers goes back to its call.
func willRestart(regs *unix.PtraceRegs) bool { return rewound(*regs).Rip != regs.Rip }
