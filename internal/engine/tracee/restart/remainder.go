package restart

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// The kernel writes the remainder of a nanosleep that a stop interrupts, and leaves it when the sleep goes on and ends.
// The stop cannot put the old value back: a signal may yet fail the sleep before it has started again, and nothing would then
// write the remainder. So the thread sleeps on at the gate or in the continuation, and puts the value back itself if the call returns 0.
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
	var p amd64.Program
	fromFrame := func(p *amd64.Program, r amd64.Register, offset int) { // MOV r, [RSP+...]
		p.Text = le.AppendUint32(append(p.Text, 0x48|byte(r>>3)<<2, 0x8b, 0x84|byte(r&7)<<3, 0x24), uint32(offset-popped))
	}
	emitPutBack(&p, gateNote, fromFrame)
	fromFrame(&p, amd64.RCX, gateRip)
	p.MoveStack(gateFrame - popped)
	p.Emit(0xff, 0xe1) // JMP RCX
	return p.Text
}()

// plainSleep is where a thread without a gate sleeps on. R15 points at a record that has the remainder in place of a call.
const plainSleep = afterSleep + 128

var plainSleepCode = func() []byte {
	var p amd64.Program
	p.Emit(0x0f, 0x05) // SYSCALL
	emitPutBack(&p, recordCall, func(p *amd64.Program, r amd64.Register, offset int) { p.Field(amd64.LoadField, r, amd64.R15, offset) })
	p.Emit(0x4d, 0x89, 0xfb) // MOV R11, R15
	emitLeaveRecord(&p)
	return p.Text
}()

// emitPutBack emits code that puts a remainder back if RAX is 0. It loads its words from the offset at.
func emitPutBack(p *amd64.Program, at int, load func(p *amd64.Program, r amd64.Register, offset int)) {
	var store amd64.Program
	load(&store, amd64.RCX, at)
	for i := range 2 {
		load(&store, amd64.R11, at+8+8*i)
		store.Emit(0x4c, 0x89, 0x59, byte(8*i)) // MOV [RCX+...], R11
	}
	p.Emit(0x48, 0x85, 0xc0)            // TEST RAX, RAX
	p.Emit(0x75, byte(len(store.Text))) // JNZ past the store
	p.Emit(store.Text...)
}

func (r Remainder) words() [3]uint64 {
	return [3]uint64{r.address, le.Uint64(r.old[:]), le.Uint64(r.old[8:])}
}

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

// KeepRemainder changes the thread's Regs so that it has that back once its sleep returns 0.
func (t *Thread) KeepRemainder() error {
	r := t.Notes.remainder
	if t.Notes.remainder = (Remainder{}); r.address == 0 ||
		slices.ContainsFunc(continuationPages[:], func(code uint64) bool {
			return t.Regs.Rip == code+plainSleep+2 || atGate(t.Tid, t.Regs, code+afterSleep)
		}) {
		return nil
	}
	if !amd64.WillRestart(t.Regs) { // Its alarm has ended it.
		_, err := t.Process.WriteAt(r.old[:], int64(r.address))
		return err
	}
	// A filter may judge a call by where it is made. A copy of the thread makes the original one.
	filters, err := t.Process.Filters()
	nr, mark := splitCall(t.Regs)
	allowed := func(at uint64) bool {
		lets := func(nr uint32) bool { return t.lets(filters, nr, at+2, amd64.Arguments(t.Regs), *t.Regs) }
		return lets(nr) && lets(blockCalls[mark>>tagKindBit%tag(len(blockCalls))])
	}
	switch g := t.findGate(); {
	case err != nil:
		return err
	case g.syscall == 0:
		return t.sleepPlainly(r, allowed)
	case !allowed(g.syscall):
		return nil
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
		if after := t.openGate(code, afterSleep, r.words()); after != 0 {
			t.Regs.Rip, t.Regs.Rsp = after, t.Regs.Rsp-gateFrame
		}
		break
	}
	return nil
}

// sleepPlainly moves the thread's sleep to the continuation, if its process has room and a call is allowed there.
func (t *Thread) sleepPlainly(r Remainder, allowed func(at uint64) bool) error {
	if slices.ContainsFunc(continuationPages[:], func(code uint64) bool { return !allowed(code + plainSleep) }) {
		return nil
	}
	// Sleeps leave half of the records to transfers. In the others they spread out, so that a crowd needs no long searches.
	const half = mostRecords / 2
	code, record, err := t.newRecord(t.Regs, half+uint64(t.NSTid)%uint64(min(2*t.Status.Threads+1, half)))
	if err != nil || record == 0 {
		return err
	}
	words := r.words()
	_, err = t.Process.WriteAt(amd64.Words(words[:]...), int64(record)+int64(recordCall))
	if err = cmp.Or(err, t.completePage(code)); err == nil {
		t.Regs.Rip, t.Regs.R15 = code+plainSleep+2, record
	}
	return err
}

// RemainderOf reads that of the thread tid, which sleeps with those registers.
func RemainderOf(tid pidns.HostPID, regs *unix.PtraceRegs) Remainder {
	return readRemainder(tid, remainderAddress(uint32(regs.Orig_rax), amd64.Arguments(regs)))
}
