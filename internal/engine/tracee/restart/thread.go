package restart

import (
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// A Thread is a stopped thread, as far as the call that it was interrupted in goes.
type Thread struct {
	Tid   pidns.HostPID
	NSTid pidns.ActorPID
	// Regs are those that it is to go on with. The methods change them, and the caller then sets them.
	Regs *unix.PtraceRegs
	// Mask is the signal mask that it is to go on with.
	Mask uint64
	// Status and Switches, its voluntary context switches, are from when it stopped.
	Status   *hostproc.Status
	Switches int
	// JobStopped says that job control, and not the tracer, has interrupted it.
	JobStopped bool
	// Debugged says that a program traces it, and DebuggerListens that this hears from its seccomp filters.
	Debugged, DebuggerListens bool
	Notes                     *Notes
	Process                   Process
}

// Notes are what the tracer keeps for a [Thread] until it lets it go. The zero value has none.
type Notes struct {
	unseen    bool      // It is in restart_syscall, and was not seen asleep there.
	remainder Remainder // What the stop has overwritten, until the thread is set to put it back.
}

// OwesRemainder reports whether [Thread.KeepRemainder] is still to be called.
func (n *Notes) OwesRemainder() bool { return n.remainder.address != 0 }

// A Process is what a [Thread] needs of its process and its tracer.
type Process interface {
	// These ignore the memory's protection.
	io.ReaderAt
	io.WriterAt
	// CopyFD returns a copy, which the caller must close, of one of the thread's descriptors.
	CopyFD(fd int) (int, error)
	// Filters returns the thread's seccomp filters, apart from the sandbox's.
	Filters() (seccomp.Filters, error)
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
func (t *Thread) Hide(n Nap, again bool) error {
	err := t.finishTransfer()
	if t.noteRemainder(n); !again {
		t.keepReceiptDeadline(n)
	}
	t.KeepDeadline(n)
	t.keepWaiting()
	t.markSeen()
	return err
}
