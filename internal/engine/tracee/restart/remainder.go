package restart

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// The kernel writes the remainder of a nanosleep that a stop interrupts, and leaves it when the sleep goes on and ends.
// The stop cannot put the old value back: a signal may yet fail the sleep before it has started again, and nothing would then
// write the remainder. So the thread sleeps on at the gate, and puts the value back itself if the call returns 0.
// See journal/bugs/remainder-of-a-sleep.md.

// A Remainder is the place for one, and what that held while the thread slept. The zero value is none.
type Remainder struct {
	address uint64
	old     [16]byte
}

// afterSleep is where that code is in the continuation's page. The note in the gate's frame has the remainder.
const afterSleep = page.Size * 7 / 8

var afterSleepCode = func() []byte {
	const popped = 16 // Of the frame, by the two returns.
	var store, p amd64.Program
	fromFrame := func(p *amd64.Program, r amd64.Register, offset uint32) { // MOV r, [RSP+...]
		p.Text = le.AppendUint32(append(p.Text, 0x48|byte(r>>3)<<2, 0x8b, 0x84|byte(r&7)<<3, 0x24), offset-popped)
	}
	fromFrame(&store, amd64.RCX, gateNote)
	for i := range uint32(2) {
		fromFrame(&store, amd64.R11, gateNote+8+8*i)
		store.Emit(0x4c, 0x89, 0x59, byte(8*i)) // MOV [RCX+...], R11
	}
	p.Emit(0x48, 0x85, 0xc0)            // TEST RAX, RAX
	p.Emit(0x75, byte(len(store.Text))) // JNZ past the store
	p.Emit(store.Text...)
	fromFrame(&p, amd64.RCX, gateRip)
	p.MoveStack(gateFrame - popped)
	p.Emit(0xff, 0xe1) // JMP RCX
	return p.Text
}()

// remainderAddress returns where the kernel would write the remainder of a call, or 0.
func remainderAddress(nr uint32, args [4]uint64) uint64 {
	switch {
	case nr == unix.SYS_NANOSLEEP:
		return args[1]
	case nr == unix.SYS_CLOCK_NANOSLEEP && args[1]&unix.TIMER_ABSTIME == 0:
		return args[3]
	}
	return 0
}

func readRemainder(tid pidns.HostPID, address uint64) Remainder {
	r := Remainder{address: address}
	if address == 0 || !hostproc.ReadMemory(tid, r.old[:], address) {
		return Remainder{}
	}
	return r
}

// ObserveRemainder returns a nap that has only the remainder of the running thread's sleep, if it is in one.
func ObserveRemainder(tid pidns.HostPID) Nap {
	status, _ := hostproc.ReadStatus(tid) // One that has gone is in no call.
	nr, args, ok := hostproc.SleepingCall(tid)
	if !ok {
		return Nap{}
	}
	return Nap{Switches: status.VoluntarySwitches, Remainder: readRemainder(tid, remainderAddress(nr, args))}
}

// noteRemainder takes over that of n if the stop has just overwritten it.
func (t *Thread) noteRemainder(n Nap) {
	nr, _ := splitCall(t.Regs)
	if t.Regs.Rax == amd64.RestartBlock && !t.Debugged && n.Lasted(t.Switches) && n.Remainder.address == remainderAddress(nr, amd64.Arguments(t.Regs)) {
		t.Notes.remainder = n.Remainder
	}
}

// KeepRemainder changes the thread's Regs so that it has that back once its sleep returns 0. Without a gate it stays overwritten.
func (t *Thread) KeepRemainder() error {
	r := t.Notes.remainder
	if t.Notes.remainder = (Remainder{}); r.address == 0 ||
		slices.ContainsFunc(continuationPages[:], func(code uint64) bool { return atGate(t.Tid, t.Regs, code+afterSleep) }) {
		return nil
	}
	if !amd64.WillRestart(t.Regs) { // Its alarm has ended it.
		_, err := t.Process.WriteAt(r.old[:], int64(r.address))
		return err
	}
	// A filter may judge a call by where it is made. A copy of the thread makes the original one.
	filters, err := t.Process.Filters()
	nr, mark := splitCall(t.Regs)
	g := t.findGate()
	refused := func(nr uint32) bool { return !t.lets(filters, nr, g.syscall+2, amd64.Arguments(t.Regs), *t.Regs) }
	if err != nil || g.syscall == 0 || refused(nr) || refused(blockCalls[mark>>tagKindBit%tag(len(blockCalls))]) {
		return err
	}
	defer t.Process.LockMappings()()
	for _, code := range continuationPages {
		if ok, err := t.mapPageLocked(code); err != nil {
			return err
		} else if !ok {
			continue
		}
		if err := t.completePage(code); err != nil {
			return err
		}
		if after := t.openGate(code, afterSleep, [3]uint64{r.address, le.Uint64(r.old[:]), le.Uint64(r.old[8:])}); after != 0 {
			t.Regs.Rip, t.Regs.Rsp = after, t.Regs.Rsp-gateFrame
		}
		break
	}
	return nil
}

// RemainderOf reads that of the thread tid, which sleeps with those registers.
func RemainderOf(tid pidns.HostPID, regs *unix.PtraceRegs) Remainder {
	return readRemainder(tid, remainderAddress(uint32(regs.Orig_rax), amd64.Arguments(regs)))
}
