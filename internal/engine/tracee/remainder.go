package tracee

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
)

// The kernel writes the remainder of a nanosleep that a stop interrupts, and leaves it when the sleep goes on and ends.
// The stop cannot put the old value back: a signal may yet fail the sleep before it has started again, and nothing would then
// write the remainder. So the thread sleeps on at the gate, and puts the value back itself if the call returns 0.
// See journal/bugs/remainder-of-a-sleep.md.

// A remainder is the place for one, and what that held while the thread slept. The zero value is none.
type remainder struct {
	address uint64
	old     [16]byte
}

// afterSleep is where that code is in the continuation's page. The note in the gate's frame has the remainder.
const afterSleep = page.Size * 7 / 8

var afterSleepCode = func() []byte {
	const popped = 16 // Of the frame, by the two returns.
	var store, p program
	fromFrame := func(p *program, r register, offset uint32) { // MOV r, [RSP+...]
		p.text = le.AppendUint32(append(p.text, 0x48|byte(r>>3)<<2, 0x8b, 0x84|byte(r&7)<<3, 0x24), offset-popped)
	}
	fromFrame(&store, rcx, gateNote)
	for i := range uint32(2) {
		fromFrame(&store, r11, gateNote+8+8*i)
		store.emit(0x4c, 0x89, 0x59, byte(8*i)) // MOV [RCX+...], R11
	}
	p.emit(0x48, 0x85, 0xc0)            // TEST RAX, RAX
	p.emit(0x75, byte(len(store.text))) // JNZ past the store
	p.emit(store.text...)
	fromFrame(&p, rcx, gateRip)
	p.moveStack(gateFrame - popped)
	p.emit(0xff, 0xe1) // JMP RCX
	return p.text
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

func readRemainder(tid pidns.HostPID, address uint64) remainder {
	r := remainder{address: address}
	if address == 0 || !readMemory(tid, r.old[:], address) {
		return remainder{}
	}
	return r
}

// observeRemainder returns a nap that has only the remainder of the running thread's sleep, if it is in one.
func observeRemainder(tid pidns.HostPID) nap {
	status, _ := ReadStatus(tid) // One that has gone is in no call.
	nr, args, ok := sleepingCall(tid)
	if !ok {
		return nap{}
	}
	return nap{switches: status.VoluntarySwitches, remainder: readRemainder(tid, remainderAddress(nr, args))}
}

// noteRemainder takes over that of n if the stop has just overwritten it.
func (t *midCall) noteRemainder(n nap) {
	nr, _ := splitCall(t.Regs)
	if t.Regs.Rax == restartBlock && !t.Debugged && n.lasted(t.Switches) && n.remainder.address == remainderAddress(nr, arguments(t.Regs)) {
		t.Notes.remainder = n.remainder
	}
}

// keepRemainder changes the thread's Regs so that it has that back once its sleep returns 0. Without a gate it stays overwritten.
func (t *midCall) keepRemainder() error {
	r := t.Notes.remainder
	if t.Notes.remainder = (remainder{}); r.address == 0 ||
		slices.ContainsFunc(continuationPages[:], func(code uint64) bool { return atGate(t.Tid, t.Regs, code+afterSleep) }) {
		return nil
	}
	if !willRestart(t.Regs) { // Its alarm has ended it.
		_, err := t.Process.WriteAt(r.old[:], int64(r.address))
		return err
	}
	// A filter may judge a call by where it is made. A copy of the thread makes the original one.
	filters, err := t.Process.Filters()
	nr, mark := splitCall(t.Regs)
	g := t.findGate()
	refused := func(nr uint32) bool { return !t.lets(filters, nr, g.syscall+2, arguments(t.Regs), *t.Regs) }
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

// remainderOf reads that of the thread tid, which sleeps with those registers.
func remainderOf(tid pidns.HostPID, regs *unix.PtraceRegs) remainder {
	return readRemainder(tid, remainderAddress(uint32(regs.Orig_rax), arguments(regs)))
}
