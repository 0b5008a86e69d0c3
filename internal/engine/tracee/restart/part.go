package restart

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A stop may end a sendmmsg when a stream has taken only a part of one message. The rest is then two calls, each with its own
// record: a sendmsg for that message, and a sendmmsg for the later ones. The first returns through code that joins them.

// messageSize and lengthAt describe a struct mmsghdr.
const messageSize, lengthAt = 64, unix.SizeofMsghdr

// afterPart is where that code is. It finds the count of the message's bytes in RAX, and the other registers as the second call needs them.
// In place of a call, that one's record has the address of msg_len, the message's size, and the address that follows its SYSCALL.
const afterPart = page.Size * 31 / 32

var afterPartCode = func() []byte {
	var p amd64.Program
	p.Field(amd64.LoadField, amd64.RCX, amd64.R15, recordCall)
	p.Emit(0x89, 0x01) // MOV [RCX], EAX
	p.Field(amd64.LoadField, amd64.RCX, amd64.R15, recordCall+8)
	p.Emit(0x39, 0xc8) // CMP EAX, ECX
	p.Field(amd64.LoadField, amd64.RCX, amd64.R15, recordCall+16)
	p.Emit(0x74, 4)    // JE over the next two
	p.Emit(0x31, 0xc0) // XOR EAX, EAX: a message that ends short ends the call.
	p.Emit(0xff, 0xe1) // JMP RCX
	p.Emit(0xb8)       // MOV EAX, SYS_SENDMMSG
	p.Text = le.AppendUint32(p.Text, unix.SYS_SENDMMSG)
	p.Emit(0x48, 0x83, 0xe9, 2) // SUB RCX, 2
	p.Emit(0xff, 0xe1)          // JMP RCX
	return p.Text
}()

// finishMessages sends the thread on to r.part, and from there to r.
func (t *Thread) finishMessages(r rest) error {
	r.ready = 0
	if err := t.enterContinuation([]rest{r}); err != nil || t.LeavingTransfer() {
		return err
	}
	at, size := placeOf(t.Tid, t.Regs), r.part.moved
	for v := r.part.vectors; len(v) > 0; v = v[vectorSize:] {
		size += le.Uint64(v[8:])
	}
	t.Regs.Rax = 0 // Unless the part follows, no later message may.
	regs := *t.Regs
	if _, err := t.Process.WriteAt(amd64.Words(r.args[1]-messageSize+lengthAt, size, regs.Rip), int64(regs.R15)+int64(recordCall)); err != nil {
		return err
	}
	filters, err := t.Process.Filters()
	if err != nil {
		return err
	}
	regs.Rip = at.code + afterPart
	if _, regs.R15, err = t.newRecord(new(regs), 0); regs.R15 == 0 {
		return err
	}
	regs.Rbx, regs.Rax = 0, r.part.moved
	if frame := make([]byte, gateRip+8); at.gate != 0 && hostproc.ReadMemory(t.Tid, frame, regs.Rsp) && t.pushFrame(regs.Rsp, frame) {
		regs.Rsp -= gateFrame
	} else {
		at.gate = 0
	}
	return t.tryWays(t.waysFor(r.part), at, regs, filters, regs.R15)
}
