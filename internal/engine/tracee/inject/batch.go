package inject

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

const (
	// A Batch ends by sending its own thread the doorbell, which stops it for the tracer.
	// Unlike a breakpoint, the signal is harmless if the tracer has died.
	Doorbell = unix.SIGURG
	// doorbellMark, in si_errno, tells the doorbell from a signal of the program's.
	doorbellMark = 0x73746574
	OnlyDoorbell = amd64.AllSignals &^ (1 << (Doorbell - 1))
	Unblockable  = 1<<(unix.SIGKILL-1) | 1<<(unix.SIGSTOP-1)

	// FrameSize bounds the code and data that a batch adds to its calls.
	FrameSize = 4*amd64.CallCodeSize + amd64.EpilogueCodeSize + 2*amd64.SiginfoSize
)

// A Caller is the thread that makes calls, with the registers and the signal mask that it goes back to if its tracer dies.
type Caller struct {
	Pid, Tid int32
	Regs     *unix.PtraceRegs
	Mask     uint64
}

// A Batch is calls laid out for one thread: their results, their buffers, and then the code.
type Batch struct {
	arena
	Code  amd64.Program // It includes the arena.
	Entry uint64
	Calls int
}

// Results fills the callers' buffers from the arena, and appends the results to done.
func (b *Batch) Results(done []Result) []Result {
	b.CopyBack()
	for i := range b.Calls {
		done = append(done, ResultIn(le.Uint64(b.Data[8*i:])))
	}
	return done
}

// LayOut builds a batch for the address base in the empty buffer buf. done has the results
// of the calls that came before these.
func LayOut(t Caller, base uint64, buf []byte, calls []Call, done []Result) Batch {
	first := len(done)
	a := arena{Base: base, Data: append(buf, make([]byte, 8*len(calls))...)}
	slot := func(i int) uint64 { return base + 8*uint64(i) }
	values := make([][6]uint64, len(calls))
	for i, c := range calls {
		for j, arg := range c.Args {
			values[i][j] = a.value(arg)
		}
	}
	bell := make([]byte, amd64.SiginfoSize)
	le.PutUint32(bell, uint32(Doorbell))
	le.PutUint32(bell[4:], doorbellMark)
	bellAddr := base + uint64(a.put(bell))
	maskAddr := base + uint64(a.put(amd64.Words(OnlyDoorbell)))

	p := amd64.Program{Base: base, Text: a.Data}
	entry := p.Here()
	for i, c := range calls {
		for j, r := range amd64.ArgumentRegisters {
			var arg any
			if j < len(c.Args) {
				arg = c.Args[j]
			}
			if earlier, ok := arg.(ResultOf); ok {
				arg = ResultPlus{Of: earlier}
			}
			switch sum, ok := arg.(ResultPlus); {
			case !ok:
				p.Set(r, values[i][j])
			case int(sum.Of) < first:
				p.Set(r, done[sum.Of].Value+uint64(sum.Added))
			default:
				p.Load(r, slot(int(sum.Of)-first))
				p.Add(r, sum.Added)
			}
		}
		p.Syscall(c.Nr)
		p.Store(amd64.RAX, slot(i))
	}
	p.Syscall(unix.SYS_RT_TGSIGQUEUEINFO, uint64(t.Pid), uint64(t.Tid), uint64(Doorbell), bellAddr)
	p.Syscall(unix.SYS_RT_SIGPROCMASK, amd64.SigSetMask, maskAddr, 0, 8)
	p.Epilogue(*t.Regs, t.Mask)
	a.Data = p.Text[:len(a.Data)]
	return Batch{a, p, entry, len(calls)}
}

// LayOutOne builds the code for one call, whose result the tracer takes from the thread's registers.
func LayOutOne(t Caller, base uint64, c Call) Batch {
	a := arena{Base: base}
	var values [6]uint64
	for i, arg := range c.Args {
		values[i] = a.value(arg)
	}
	p := amd64.Program{Base: a.Base, Text: a.Data}
	entry := p.Here()
	p.Syscall(c.Nr, values[:]...)
	if c.Nr == unix.SYS_CLONE || c.Nr == unix.SYS_CLONE3 {
		p.ExitIfChild()
	}
	p.Epilogue(*t.Regs, t.Mask)
	return Batch{arena: a, Code: p, Entry: entry}
}

// IsDoorbell reports whether a siginfo is that of a batch, and not of a signal of the program's.
func IsDoorbell(siginfo []byte) bool { return le.Uint32(siginfo[4:]) == doorbellMark }
