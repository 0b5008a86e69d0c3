package restart

import (
	"bytes"
	"cmp"
	"log/slog"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// The continuation is a few instructions that make the rest of a transfer, add up the result and
// go back to the program. Each use has a record, which holds the call and the program's
// registers. Code and records stay in the process and are saved like any other memory, so
// neither a tracer nor a restore need know of them.
//
// The continuation waits in ppoll, not in the transfer. A handler with SA_RESTART would restart
// a transfer that has moved nothing yet, where the original call returns its count.
// That is the price where a poll would miss what the call waits for. A poll does not keep
// its file as a transfer does, so identity.go checks that afterwards.

const (
	// Records lie below the page of code. One whose thread never comes back, as after a jump out
	// of a handler, stays in use.
	recordSize, mostRecords = 5 * page.Size, 4096
	recordMark              = "stetrest"
	usualContinuation       = inject.ScratchHint - 16*page.Size
)

// continuationPages are the places for the code. A process uses the first that its program has left free.
// The sanitizers of threads and memory reserve the usual one, and leave the next to the program.
var continuationPages = [...]uint64{usualContinuation, 0x7e90_e6ff_0000, 0x5670_e6ff_0000}

// Annex is where a restore may leave code and data of its own in a process.
const (
	Annex     = usualContinuation - mostRecords*recordSize - 2*AnnexSize
	AnnexSize = 64 * page.Size
)

// Continuations is where a process may have the continuation, its records and the annex, which the engine reads and writes.
var Continuations = func() page.Ranges {
	all := page.Ranges{{Start: Annex, End: usualContinuation}}
	for _, at := range continuationPages {
		all = all.Union(page.Ranges{{Start: at - mostRecords*recordSize, End: at + page.Size}})
	}
	return all
}()

// The offsets in a record.
const (
	recordInUse   = 8
	recordSaved   = 16 // The values of savedRegisters.
	recordCall    = recordSaved + 8*len(savedRegisters)
	recordPoll    = recordCall + 8*len(callRegisters)
	recordEnds    = recordPoll + 8
	recordTimeout = recordEnds + 8
	recordHeader  = recordTimeout + 16
	recordVectors = recordHeader + unix.SizeofMsghdr
	recordStat    = recordVectors + mostVectors*vectorSize
)

// In the continuation R15 points at the record, and RBX counts the bytes that have moved.
// A system call loses RCX and R11 anyway, so they serve for the way back.
var (
	savedRegisters = [...]amd64.Register{amd64.RCX, amd64.RDI, amd64.RSI, amd64.RDX, amd64.R10, amd64.RBX, amd64.R15}
	callRegisters  = [...]amd64.Register{amd64.RAX, amd64.RDI, amd64.RSI, amd64.RDX, amd64.R10}
)

// A variant is a copy of the continuation, by the offsets in its page that follow its two system calls.
type variant struct{ afterWait, afterRest uint64 }

// The continuation's code runs anywhere. Earlier releases know only this plain variant: see gate.go for the other.
var continuationCode, plainly = func() ([]byte, variant) {
	var p amd64.Program
	v := emitContinuation(&p, func() { p.Emit(0x0f, 0x05) }, func() {}) // SYSCALL
	return p.Text, v
}()

// emitContinuation emits a variant, whose system calls are what syscall emits, and which runs leave on its way out.
func emitContinuation(p *amd64.Program, syscall, leave func()) (v variant) {
	var exits []int
	exitIf := func(condition byte) {
		p.Emit(condition, 0)
		exits = append(exits, len(p.Text))
	}
	call := func() (after uint64) {
		syscall()
		after = p.Here()
		p.Emit(0x48, 0x85, 0xc0) // TEST RAX, RAX
		exitIf(0x7e)             // JLE: an error counts as no more bytes.
		return after
	}
	v.afterWait = call()
	p.Field(amd64.LoadField, amd64.RCX, amd64.R15, recordPoll)
	p.Field(amd64.TestField, amd64.RCX, amd64.R15, recordEnds)
	exitIf(0x75) // JNZ
	for i, r := range callRegisters {
		p.Field(amd64.LoadField, r, amd64.R15, recordCall+8*i)
	}
	v.afterRest = call()
	p.Emit(0x48, 0x01, 0xc3) // ADD RBX, RAX
	for _, from := range exits {
		p.Text[from-1] = byte(len(p.Text) - from)
	}
	leave()
	p.Emit(0x48, 0x89, 0xd8) // MOV RAX, RBX
	p.Emit(0x4d, 0x89, 0xfb) // MOV R11, R15
	emitLeaveRecord(p)
	return v
}

// emitLeaveRecord emits the way back to the registers in the record that R11 points at, which it frees.
func emitLeaveRecord(p *amd64.Program) {
	for i, r := range savedRegisters {
		p.Field(amd64.LoadField, r, amd64.R11, recordSaved+8*i)
	}
	p.Emit(0x41, 0xc6, 0x43, recordInUse, 0) // MOV BYTE [R11+recordInUse], 0
	p.Emit(0xff, 0xe1)                       // JMP RCX
}

// A place is where a thread is in the continuation, at the end of one of its system calls.
type place struct {
	code    uint64 // The address of the page, or 0 if it is in none.
	waiting bool   // That call is the wait.
	gate    uint64 // The address that follows its system calls, or 0 in the plain variant.
}

// placeOf returns that of the thread tid, which has those registers.
func placeOf(tid pidns.HostPID, regs *unix.PtraceRegs) place {
	for _, code := range continuationPages {
		if at := regs.Rip - code; at == plainly.afterWait || at == afterCheckedWait || at == plainly.afterRest {
			return place{code: code, waiting: at != plainly.afterRest}
		} else if code-regs.R15 <= mostRecords*recordSize && atGate(tid, regs, code+gateReturn) {
			return place{code, regs.Rbx&gateWaits != 0, regs.Rip}
		}
	}
	return place{}
}

// returnsTo returns the address that follows the thread's system call there.
func (p place) returnsTo(waiting bool) uint64 {
	if waiting {
		return cmp.Or(p.gate, p.code+afterCheckedWait)
	}
	return cmp.Or(p.gate, p.code+plainly.afterRest)
}

// enterContinuation sets the thread's registers to make the first of ways that its filters allow. If there is none, or the
// process has no room, it leaves them alone. Until they are set, nothing that it writes changes the result.
func (t *Thread) enterContinuation(ways []rest) error {
	filters, err := t.Process.Filters()
	if err != nil {
		return err
	}
	regs := *t.Regs
	at := placeOf(t.Tid, &regs)
	var taken []uint64
	if at.code == 0 {
		code, record, err := t.newRecord(&regs, 0)
		if taken = append(taken, record); record != 0 && err == nil && ways[0].form == between {
			// The continuation saves too few registers for that, so it returns through code that has a record of its own.
			regs.Rip, regs.R15 = code+afterWideCall, record
			if _, err = t.Process.WriteAt(amd64.Words(regs.R8, regs.R9), int64(record)+int64(recordCall)); err == nil {
				err = t.completePage(code)
			}
			if err == nil {
				code, record, err = t.newRecord(&regs, 0)
				taken = append(taken, record)
			}
		}
		if err != nil {
			return err
		} else if record == 0 {
			slog.Warn("a transfer ends short, because its process has no room for the rest", "host_tid", t.Tid, "pid", t.NSTid)
			return nil
		}
		at.code, regs.R15, regs.Rbx = code, record, 0
		if at.gate = t.openGate(code, gateReturn, [3]uint64{}); at.gate != 0 {
			regs.Rsp -= gateFrame
		}
	}
	if err := t.completePage(at.code); err != nil {
		return err
	}
	return t.tryWays(ways, at, regs, filters, taken...)
}

// tryWays calls tryRest until one may be made. If none may, it frees the records that were taken.
func (t *Thread) tryWays(ways []rest, at place, regs unix.PtraceRegs, filters seccomp.Filters, taken ...uint64) error {
	for _, r := range ways {
		if entered, err := t.tryRest(r, at, regs, filters); entered || err != nil {
			return err
		}
	}
	for _, record := range taken {
		if _, err := t.Process.WriteAt([]byte{0}, int64(record)+recordInUse); err != nil {
			return err
		}
	}
	return nil
}

// afterWideCall is where the code is that gives a program its fifth and sixth arguments back. R15 points at a record that has them in place of a call.
const afterWideCall = page.Size * 15 / 16

var afterWideCallCode = func() []byte {
	var p amd64.Program
	p.Emit(0x4d, 0x89, 0xfb) // MOV R11, R15
	p.Field(amd64.LoadField, amd64.R8, amd64.R11, recordCall)
	p.Field(amd64.LoadField, amd64.R9, amd64.R11, recordCall+8)
	emitLeaveRecord(&p)
	return p.Text
}()

// completePage writes the code that a continuation's page lacks if it is new, or an earlier release has made it.
// Other threads may be running in the page, so what is jumped to comes first.
func (t *Thread) completePage(code uint64) error {
	for _, part := range []amd64.Program{
		{Base: checksAt, Text: checksCode}, {Base: afterSleep, Text: afterSleepCode}, {Base: plainSleep, Text: plainSleepCode},
		{Base: afterWideCall, Text: afterWideCallCode}, {Base: afterPart, Text: afterPartCode}, {Base: gatedAt, Text: gatedCode},
	} {
		if _, err := t.Process.WriteAt(part.Text, int64(code+part.Base)); err != nil {
			return err
		}
	}
	return nil
}

// tryRest sets the thread's registers to make r, and reports whether it may. regs are those for that place, with a record.
func (t *Thread) tryRest(r rest, at place, regs unix.PtraceRegs, filters seccomp.Filters) (bool, error) {
	record, args := regs.R15, r.args
	regs.R8, regs.R9 = r.last[0], r.last[1]
	count := uint64(len(r.vectors) / vectorSize)
	switch r.form {
	case vectored, spread:
		args[1], args[2] = record+uint64(recordVectors), count
	case inMessage:
		args[1] = record + uint64(recordHeader)
	}
	wait := [4]uint64{record + uint64(recordPoll), 1}
	if r.timeout != (unix.Timespec{}) {
		wait[2] = record + uint64(recordTimeout)
	}
	identity := t.identityToCheck(uint32(args[0]), at, regs, filters)
	wait[1] |= identity
	polls := r.ready != 0 && t.lets(filters, unix.SYS_PPOLL, at.returnsTo(true), wait, regs)
	if !t.lets(filters, r.nr, at.returnsTo(false), args, regs) || r.mustPoll && !polls || r.mustCheck && polls && identity == 0 {
		return false, nil
	}
	content := slices.Concat(
		amd64.Words(uint64(r.nr)), amd64.Words(args[:]...),
		amd64.Words(uint64(uint32(args[0]))|uint64(r.ready)<<32, uint64(r.ends)<<48, uint64(r.timeout.Sec), uint64(r.timeout.Nsec)),
		amd64.Words(0, 0, record+uint64(recordVectors), count, 0, 0, 0), r.vectors)
	if _, err := t.Process.WriteAt(content, int64(record)+int64(recordCall)); err != nil {
		return false, err
	}
	// It looks like an interrupted call. So if a handler runs, the transfer ends short after all.
	regs.Rbx, regs.Rax = regs.Rbx+regs.Rax, amd64.RestartNoHand
	regs.Rip, regs.Orig_rax = at.returnsTo(polls), uint64(r.nr)
	if polls { // Otherwise it waits in the transfer itself.
		if regs.Orig_rax, args = unix.SYS_PPOLL, wait; at.gate != 0 {
			regs.Rbx |= gateWaits
		}
	}
	regs.Rdi, regs.Rsi, regs.Rdx, regs.R10 = args[0], args[1], args[2], args[3]
	*t.Regs = regs
	return true, nil
}

// newRecord returns the addresses of the code and of a record that holds regs.
// The second is 0 if the process has no room for them. It looks from the record with the number first on.
func (t *Thread) newRecord(regs *unix.PtraceRegs, first uint64) (code, record uint64, err error) {
	defer t.Process.LockMappings()()
	for _, code = range continuationPages {
		if record, err = t.newRecordLocked(code, regs, first); record != 0 || err != nil {
			break
		}
	}
	return code, record, err
}

// mapPageLocked reports whether the process has the continuation's page at code, or could be given it there.
func (t *Thread) mapPageLocked(code uint64) (bool, error) {
	return t.readOrMap(make([]byte, len(continuationCode)), code, page.Size, unix.PROT_EXEC, continuationCode)
}

func (t *Thread) newRecordLocked(code uint64, r *unix.PtraceRegs, first uint64) (uint64, error) {
	if ok, err := t.mapPageLocked(code); !ok {
		return 0, err
	}
	for n := first; n < mostRecords; n++ {
		addr, head := code-(n+1)*recordSize, make([]byte, recordSaved)
		if ok, err := t.readOrMap(head, addr, recordSize, unix.PROT_WRITE, []byte(recordMark)); !ok {
			return 0, err
		}
		if head[recordInUse] == 0 {
			_, err := t.Process.WriteAt(amd64.Words(1, r.Rip, r.Rdi, r.Rsi, r.Rdx, r.R10, r.Rbx, r.R15), int64(addr)+recordInUse)
			return addr, err
		}
	}
	return 0, nil
}

// readOrMap fills head from addr, and reports whether the memory there is ours, which begins with mark.
// If there is none, it maps it. What a worker has mapped and died before it marked counts as the program's.
func (t *Thread) readOrMap(head []byte, addr, size uint64, protection int, mark []byte) (bool, error) {
	if _, err := t.Process.ReadAt(head, int64(addr)); err == nil {
		return bytes.HasPrefix(head, mark), nil
	}
	mapped, err := t.Process.MapLocked(addr, size, unix.PROT_READ|protection)
	if mapped {
		_, err = t.Process.WriteAt(mark, int64(addr))
	}
	return mapped && err == nil, err
}

// WaitsInContinuation reports whether the thread tid, which has those registers, is in the continuation's poll.
func WaitsInContinuation(tid pidns.HostPID, regs *unix.PtraceRegs) bool {
	return placeOf(tid, regs).waiting
}
