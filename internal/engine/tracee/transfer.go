package tracee

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/page"
)

// A stop cuts short a transfer that has moved some of its bytes: a blocking write to a
// pipe, or a read from /dev/zero. The kernel cannot restart that, and a program without
// signal handlers has no reason to expect it: dd would write a shorter file.
//
// So the thread is sent to a sequel: a few instructions that transfer the rest, add up
// the result and go back. Sequels never change, and lie in a page that stays in the
// process and is saved like any other. The count so far rides in the upper half of an
// argument that the kernel takes as 32 bits.

const (
	sequelPage = scratchHint - 16*page.Size
	sequelSize = 64
	sequelMark = "stet: the rest of interrupted transfers"
	// largestTransfer is the most that the kernel moves in one call.
	largestTransfer = 0x7ffff000
)

// A transfer names the registers that hold a call's buffer, its length and a 32-bit argument.
type transfer struct{ buffer, length, carrier register }

var (
	descriptorTransfer = transfer{rsi, rdx, rdi}
	transfers          = map[uint32]transfer{
		unix.SYS_READ: descriptorTransfer, unix.SYS_WRITE: descriptorTransfer,
		unix.SYS_RECVFROM: descriptorTransfer, unix.SYS_SENDTO: descriptorTransfer,
		unix.SYS_GETRANDOM: {rdi, rsi, rdx},
	}
)

func (t *Thread) argument(r register) *uint64 {
	switch r {
	case rdi:
		return &t.Regs.Rdi
	case rsi:
		return &t.Regs.Rsi
	}
	return &t.Regs.Rdx
}

// shortTransfer reports whether the thread is on its way out of a transfer of fewer bytes than it asked for.
func (t *Thread) shortTransfer() (transfer, bool) {
	nr, _ := splitCall(&t.Regs)
	x, ok := transfers[nr]
	length := *t.argument(x.length)
	return x, ok && t.jobStop == 0 && t.Regs.Rax > 0 && t.Regs.Rax < length && length <= largestTransfer
}

// wouldHaveFinished reports whether only a signal or an error ends the thread's transfer early.
func (t *Thread) wouldHaveFinished() bool {
	nr, _ := splitCall(&t.Regs)
	if nr == unix.SYS_GETRANDOM {
		return true
	}
	fd, err := t.Process.TakeFD(int(int32(t.Regs.Rdi)))
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil || unix.Fstat(fd, &st) != nil {
		return false
	}
	kind, blocks := st.Mode&unix.S_IFMT, flags&unix.O_NONBLOCK == 0
	switch nr {
	case unix.SYS_READ:
		const memoryDevices = 1 // The zero, full and random devices.
		return kind == unix.S_IFCHR && unix.Major(st.Rdev) == memoryDevices
	case unix.SYS_WRITE:
		return blocks && (kind == unix.S_IFIFO || kind == unix.S_IFSOCK || kind == unix.S_IFCHR)
	case unix.SYS_SENDTO:
		return blocks && t.Regs.R10&(unix.MSG_DONTWAIT|unix.MSG_FASTOPEN) == 0
	}
	style, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	return blocks && err == nil && style == unix.SOCK_STREAM && t.Regs.R10&(unix.MSG_WAITALL|unix.MSG_DONTWAIT|unix.MSG_PEEK) == unix.MSG_WAITALL
}

// restartsAfterHandlers reports whether the thread can take a signal whose handler restarts
// calls. That would end the transfer short, but restart a sequel that sleeps before it has
// moved a byte. Such a program copes with short counts, and may rely on them.
func (t *Thread) restartsAfterHandlers() (bool, error) {
	const libcSignals, saRestart = 0b11 << 31, 0x10000000
	var calls []Call
	var actions [][]byte
	for sig := 1; sig <= 64; sig++ {
		if (t.Status.Caught&^t.Mask&^libcSignals)>>(sig-1)&1 != 0 {
			action := make([]byte, 32)
			calls, actions = append(calls, NewCall(unix.SYS_RT_SIGACTION, sig, nil, action, 8)), append(actions, action)
		}
	}
	if len(calls) == 0 {
		return false, nil
	}
	err := t.Run(calls...)
	return slices.ContainsFunc(actions, func(action []byte) bool { return le.Uint64(action[8:])&saRestart != 0 }), err
}

// finishTransfer sends a thread whose transfer the stop has cut short on to the rest of
// it. Where there is no room for that, or a filter of the program's own might object to
// the changed argument, the short count stands, as it does after SIGSTOP.
func (t *Thread) finishTransfer() error {
	x, short := t.shortTransfer()
	if !short || t.Status.SeccompFilters > t.Process.group.options.Filters || !t.wouldHaveFinished() {
		return nil
	}
	if t.Regs.Rip-sequelPage >= page.Size {
		if nr, _ := splitCall(&t.Regs); nr != unix.SYS_READ && nr != unix.SYS_GETRANDOM { // Those never sleep.
			if restarts, err := t.restartsAfterHandlers(); restarts || err != nil {
				return err
			}
		}
		if *t.argument(x.carrier)>>32 != 0 {
			return nil
		}
		sequel, err := t.placeSequel(x.sequel(t.Regs.Rip))
		if err != nil || sequel == 0 {
			return err
		}
		t.Regs.Rip = sequel + 2 // Past its SYSCALL, like any call that is about to restart.
	}
	moved := t.Regs.Rax
	*t.argument(x.buffer) += moved
	*t.argument(x.length) -= moved
	*t.argument(x.carrier) += moved << 32
	t.Regs.Rax = restartNoHand // If a handler runs, the transfer ends short after all.
	return nil
}

// sequel returns the code for a transfer that was to return to the address back.
func (x transfer) sequel(back uint64) []byte {
	operands := func(from, to register) byte { return 0xc0 | byte(from)<<3 | byte(to) }
	var p program
	p.emit(0x0f, 0x05)                            // SYSCALL
	p.emit(0x48, 0x85, 0xc0, 0x79, 2, 0x31, 0xc0) // An error counts as no more bytes.
	p.emit(0x48, 0x89, operands(x.carrier, rcx))  // MOV RCX, carrier
	p.emit(0x48, 0xc1, 0xe9, 32)                  // SHR RCX, 32
	p.emit(0x89, operands(x.carrier, x.carrier))  // Clear the carrier's upper half.
	p.emit(0x48, 0x29, operands(rcx, x.buffer))   // SUB buffer, RCX
	p.emit(0x48, 0x01, operands(rcx, x.length))   // ADD length, RCX
	p.emit(0x48, 0x01, operands(rcx, rax))        // ADD RAX, RCX
	p.jump(back)
	return p.text
}

// placeSequel returns the address of code in the process's page of sequels, which it maps
// at the first need, or 0 if there is no room.
func (t *Thread) placeSequel(code []byte) (uint64, error) {
	p := t.Process
	p.space.mu.Lock()
	defer p.space.mu.Unlock()
	content := make([]byte, page.Size)
	if _, err := p.ReadAt(content, sequelPage); err != nil {
		r, err := t.stepLocked(NewCall(unix.SYS_MMAP, sequelPage, page.Size, unix.PROT_READ|unix.PROT_EXEC,
			unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, -1, 0))
		if err != nil || r.Err != nil {
			return 0, err
		}
		if _, err := p.WriteAt(content[:copy(content, sequelMark)], sequelPage); err != nil {
			return 0, err
		}
	}
	for at := sequelSize; at < page.Size && bytes.HasPrefix(content, []byte(sequelMark)); at += sequelSize {
		if bytes.HasPrefix(content[at:], code) {
			return sequelPage + uint64(at), nil
		}
		if content[at] == 0 {
			_, err := p.WriteAt(code, sequelPage+int64(at))
			return sequelPage + uint64(at), err
		}
	}
	return 0, nil
}
