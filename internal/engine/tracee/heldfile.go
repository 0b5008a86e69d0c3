package tracee

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// A call that waits keeps the file that it began with, even if another thread closes its descriptor. A restart,
// and the rest of a transfer, go by the number, which may be another file's by then. The stop takes the last hold
// on the old one, so such a call ends: with its count if it has one, and else with EBADF.

// A heldFile is a sleeping call's hold on a file. Its stack in the kernel has that file's address, for letting go of it.
type heldFile struct {
	pulse pulse
	site  callSite
	fds   []uint32
	stack kernel.Stack
	lost  bool // At the last look.
}

// heldFileOf returns that of the call nr, in which the thread sleeps with those registers, or nil.
func heldFileOf(tid pidns.HostPID, p pulse, nr uint32, regs *unix.PtraceRegs, stack kernel.Stack) *heldFile {
	g := &heldFile{pulse: p, site: siteOf(regs), fds: []uint32{uint32(regs.Rdi)}, stack: stack}
	switch {
	case restart.FilesOf(nr) == 2:
		g.fds = append(g.fds, uint32(regs.Rdx))
	case restart.FilesOf(nr) == 1:
	case nr == unix.SYS_PPOLL && restart.WaitsInContinuation(tid, regs):
		var fd [4]byte
		if !hostproc.ReadMemory(tid, fd[:], regs.Rdi) {
			return nil
		}
		g.fds[0] = le.Uint32(fd[:])
	case nr == unix.SYS_ACCEPT, nr == unix.SYS_ACCEPT4, nr == unix.SYS_CONNECT, nr == unix.SYS_FLOCK:
	case nr == unix.SYS_EPOLL_WAIT, nr == unix.SYS_EPOLL_PWAIT, nr == unix.SYS_EPOLL_PWAIT2:
	default:
		return nil
	}
	return g
}

// check reports whether a descriptor of the call's has been closed, or is another file's. If that cannot be told, it is neither.
func (g *heldFile) check() (closed, replaced bool) {
	for _, fd := range g.fds {
		if closed, replaced = g.checkOne(fd); closed || replaced {
			break
		}
	}
	return closed, replaced
}

func (g *heldFile) checkOne(fd uint32) (closed, replaced bool) {
	var r kernel.Reader
	v := tasks()
	row := r.Row(v.table, g.pulse.address, nil)
	slots := row.Word(v.slots, 0)
	if r.Err != nil || uint64(fd) >= row.Word(v.slots, 1) {
		return false, false
	}
	file := r.Pointer(slots + 8*uint64(fd))
	if file != 0 && (g.stack.Holds(file) || g.holdsInside(&r, file)) {
		return false, false
	}
	sure := r.Row(v.table, g.pulse.address, row).Word(v.slots, 0) == slots && r.Err == nil // A table moves as it grows.
	return sure && file == 0, sure && file != 0
}

// holdsInside is for kernels whose calls keep only a file's socket.
func (g *heldFile) holdsInside(r *kernel.Reader, file uint64) bool {
	inside := r.Field("file", file, "private_data")
	return inside != 0 && g.stack.Holds(inside)
}

// look notes what has become of the descriptor while the thread tid still sleeps. Once it has woken, it may have closed that itself.
func (g *heldFile) look(tid pidns.HostPID) (replaced bool) {
	if g == nil {
		return false
	}
	closed, replaced := g.check()
	g.lost = (closed || replaced) && g.pulse.lasts(tid)
	return replaced
}

// A callSite tells calls apart, but not a call from its repetition, unless that has a tag.
type callSite [6]uint64

func siteOf(r *unix.PtraceRegs) callSite {
	return callSite{r.Orig_rax, r.Rip, r.Rsp, r.Rdi, r.Rsi, r.Rdx}
}

// mayHaveLostItsFile reports whether the stopped thread is where it was last seen asleep, on a file that its descriptor no longer names.
func (t *Thread) mayHaveLostItsFile() bool {
	roster := t.tracer.group.options.Roster
	if roster == nil || roster.threads[t.Tid] == nil {
		return false
	}
	g := roster.threads[t.Tid].heldFile
	if g == nil || g.site != siteOf(&t.Regs) {
		return false
	} else if !restart.HasTag(&t.Regs) {
		return g.lost
	}
	closed, replaced := g.check()
	return closed || replaced
}

// endIfFileIsLost ends the call that the stop has interrupted if that is so, and reports whether it is.
func (t *Thread) endIfFileIsLost() bool {
	if !t.mayHaveLostItsFile() || !(restart.Nap{Switches: t.tracer.group.options.Roster.threads[t.Tid].status.VoluntarySwitches}).Lasted(t.switches) {
		return false
	}
	t.endCall()
	return true
}

// endCall ends a call whose file is lost.
func (t *Thread) endCall() {
	if t.Waiting() || restart.WaitsInContinuation(t.Tid, &t.Regs) { // A poll has already looked at the new file.
		t.Regs.Rax = ^uint64(unix.EBADF) + 1
	}
	t.Regs.Orig_rax = amd64.NoSyscall
}
