package restart

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

func (t tag) unit() time.Duration {
	if t&tagCoarse != 0 {
		return time.Second
	}
	return time.Millisecond
}

// left returns the time from now to the tag's deadline.
func (t tag) left(now time.Duration) time.Duration {
	const spare = 32 - tagTimeBits
	units := int32((t-tag(now/t.unit()))<<spare) >> spare
	return time.Duration(units)*t.unit() - now%t.unit()
}

// A wait describes a call that may sleep with a relative timeout.
type wait struct {
	// FailsOnStop says that a stop makes it fail with EINTR.
	failsOnStop bool
	// expired is its error when the time is up.
	expired unix.Errno
	// timeout returns its timeout, if it has one.
	timeout func(*Thread) (time.Duration, bool)
}

var (
	epollWait   = wait{true, 0, func(t *Thread) (time.Duration, bool) { return milliseconds(t.Regs.R10) }}
	endlessWait = wait{true, 0, func(*Thread) (time.Duration, bool) { return 0, false }}
	receiveWait = wait{true, unix.EAGAIN, func(t *Thread) (time.Duration, bool) { return t.socketTimeout(t.Regs.Rdi, unix.SO_RCVTIMEO) }}
	sendWait    = wait{true, unix.EAGAIN, func(t *Thread) (time.Duration, bool) { return t.socketTimeout(t.Regs.Rdi, unix.SO_SNDTIMEO) }}
	// A stop does not fail a terminal's read, but the kernel restarts its timeout just the same.
	terminalWait = wait{true, 0, (*Thread).terminalTimeout}
)

var waits = map[uint32]wait{
	unix.SYS_EPOLL_WAIT:      epollWait,
	unix.SYS_EPOLL_PWAIT:     epollWait,
	unix.SYS_EPOLL_PWAIT2:    {true, 0, func(t *Thread) (time.Duration, bool) { return t.timespec(t.Regs.R10) }},
	unix.SYS_RT_SIGTIMEDWAIT: {true, unix.EAGAIN, func(t *Thread) (time.Duration, bool) { return t.timespec(t.Regs.Rdx) }},
	unix.SYS_SEMOP:           endlessWait,
	unix.SYS_IOCTL:           endlessWait,
	unix.SYS_FALLOCATE:       endlessWait,
	unix.SYS_SEMTIMEDOP:      {true, unix.EAGAIN, func(t *Thread) (time.Duration, bool) { return t.timespec(t.Regs.R10) }},

	unix.SYS_READ: receiveWait, unix.SYS_READV: receiveWait, unix.SYS_RECVFROM: receiveWait, unix.SYS_RECVMSG: receiveWait,
	unix.SYS_RECVMMSG: receiveWait, unix.SYS_ACCEPT: receiveWait, unix.SYS_ACCEPT4: receiveWait,
	unix.SYS_WRITE: sendWait, unix.SYS_WRITEV: sendWait, unix.SYS_SENDTO: sendWait, unix.SYS_SENDMSG: sendWait,
	unix.SYS_SENDMMSG: sendWait, unix.SYS_SENDFILE: sendWait, unix.SYS_PREADV2: receiveWait, unix.SYS_PWRITEV2: sendWait,
	unix.SYS_CONNECT: {true, unix.EINPROGRESS, sendWait.timeout},
	unix.SYS_SPLICE:  {true, unix.EAGAIN, (*Thread).spliceTimeout},

	unix.SYS_POLL:            {false, 0, func(t *Thread) (time.Duration, bool) { return milliseconds(t.Regs.Rdx) }},
	unix.SYS_NANOSLEEP:       {false, 0, func(t *Thread) (time.Duration, bool) { return t.sleepLeft(t.Regs.Rdi, t.Regs.Rsi) }},
	unix.SYS_CLOCK_NANOSLEEP: {false, 0, (*Thread).clockSleepLeft},
	unix.SYS_FUTEX:           {false, unix.ETIMEDOUT, (*Thread).futexTimeout},
}

func milliseconds(arg uint64) (time.Duration, bool) {
	return time.Duration(int32(arg)) * time.Millisecond, int32(arg) >= 0
}

func (t *Thread) timespec(addr uint64) (time.Duration, bool) {
	var b [16]byte
	if addr == 0 {
		return 0, false
	}
	_, err := t.Process.ReadAt(b[:], int64(addr))
	seconds := le.Uint64(b[:])
	return time.Duration(seconds)*time.Second + time.Duration(le.Uint64(b[8:])), err == nil && seconds < 1<<32
}

// sleepLeft prefers the remainder, which the kernel has just written, to the request.
func (t *Thread) sleepLeft(request, remainder uint64) (time.Duration, bool) {
	if remainder != 0 {
		return t.timespec(remainder)
	}
	return t.timespec(request)
}

func (t *Thread) clockSleepLeft() (time.Duration, bool) {
	if clock := int32(t.Regs.Rdi); clock < 0 || clock == unix.CLOCK_PROCESS_CPUTIME_ID {
		return 0, false
	}
	return t.sleepLeft(t.Regs.Rdx, t.Regs.R10)
}

func (t *Thread) futexTimeout() (time.Duration, bool) {
	if !isRelativeFutexWait(t.Regs.Rsi) {
		return 0, false
	}
	return t.timespec(t.Regs.R10)
}

func isRelativeFutexWait(operation uint64) bool { return operation&0x7f == 0 }

// spliceTimeout returns that of the end which is a socket.
func (t *Thread) spliceTimeout() (time.Duration, bool) {
	if timeout, ok := receiveWait.timeout(t); ok {
		return timeout, true
	}
	return t.socketTimeout(t.Regs.Rdx, unix.SO_SNDTIMEO)
}

func (t *Thread) socketTimeout(number uint64, option int) (time.Duration, bool) {
	fd, err := t.Process.CopyFD(int(int32(number)))
	if err != nil {
		return 0, false
	}
	defer unix.Close(fd)
	tv, err := unix.GetsockoptTimeval(fd, unix.SOL_SOCKET, option)
	if err != nil {
		return 0, false
	}
	return time.Duration(tv.Nano()), tv.Nano() > 0
}

func (t *Thread) onUnixSocket() bool {
	fd, err := t.Process.CopyFD(int(int32(t.Regs.Rdi)))
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return isUnixSocket(fd)
}

func isUnixSocket(fd int) bool {
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	return err == nil && family == unix.AF_UNIX
}

// terminalTimeout returns that of a read which has no bytes yet.
func (t *Thread) terminalTimeout() (time.Duration, bool) {
	fd, err := t.Process.CopyFD(int(int32(t.Regs.Rdi)))
	if err != nil {
		return 0, false
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if unix.Fstat(fd, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFCHR {
		return 0, false
	}
	least, timeout, ok := rawModes(fd)
	return timeout, ok && least == 0 && timeout > 0
}

// UndoInterruption makes a call that has just failed with EINTR restart, unless a
// handler runs after all. It reports whether it changed regs.
func UndoInterruption(regs *unix.PtraceRegs) bool {
	if nr, _ := splitCall(regs); regs.Rax != amd64.Interrupted || !waits[nr].failsOnStop {
		return false
	}
	regs.Rax = amd64.RestartNoHand
	return true
}

// KeepDeadline tags the call that the thread was interrupted in, or ends it if its time is up.
func (t *Thread) KeepDeadline(n Nap) {
	regs := t.Regs
	nr, mark := splitCall(regs)
	original := nr
	if nr == unix.SYS_RESTART_SYSCALL {
		original = blockCalls[mark>>tagKindBit%tag(len(blockCalls))]
		if original == 0 && n.Lasted(t.Switches) {
			original = n.call
		}
		seen := t.JobStopped || n.Lasted(t.Switches)
		if original == 0 && (seen || t.Debugged) { // A loan keeps only a nap's times.
			original = t.readRestartBlock()
		}
		if original == 0 {
			t.Notes.unseen = !seen
			return
		}
	}
	if mark == tagSeen {
		mark = 0
	}
	if slot, counts := countdowns[original]; counts && regs.Rax == amd64.RestartNoHand {
		t.keepCountdown(slot, mark)
		return
	}
	w, known := waits[original]
	onTerminal := regs.Rax == amd64.RestartSys && (original == unix.SYS_READ || original == unix.SYS_READV || original == unix.SYS_PREADV2)
	if onTerminal {
		w = terminalWait
	}
	throughBlock := regs.Rax == amd64.RestartBlock || nr == unix.SYS_RESTART_SYSCALL && regs.Rax == amd64.RestartNoHand
	if !known || !throughBlock && !onTerminal && (regs.Rax != amd64.RestartNoHand || !w.failsOnStop && mark == 0) {
		return
	}
	if mark == 0 {
		if timeout, ok := w.timeout(t); ok {
			left := n.left(timeout, t.Switches)
			if throughBlock && !n.Lasted(t.Switches) { // It may have been stopped long ago.
				if exact, known := t.restartLeft(original); known {
					left = exact
				}
			}
			mark = timedTag(t.Process.Now(), left) // Read after left, so that a stall between the two cannot end the wait early.
		}
	}
	if mark&tagTimed != 0 && w.failsOnStop {
		mark |= tagAlarm
	}
	if mark&tagAlarm != 0 && mark.left(t.Process.Now()) <= 0 {
		if original == unix.SYS_CONNECT && t.onUnixSocket() { // Nothing goes on without it there.
			w.expired = unix.EAGAIN
		}
		regs.Rax, regs.Orig_rax = -uint64(w.expired), amd64.NoSyscall
		return
	}
	if throughBlock {
		// The kernel would do the same, but forget which call it was.
		for kind, call := range blockCalls {
			if call == original {
				mark |= tag(kind) << tagKindBit
			}
		}
		if regs.Rax = amd64.RestartNoHand; nr == unix.SYS_RESTART_SYSCALL || t.MayRestart() {
			nr = unix.SYS_RESTART_SYSCALL
		} else if mark&tagTimed != 0 { // It starts again, as in a copy of the thread.
			mark |= tagAlarm
		}
	}
	regs.Orig_rax = joinCall(nr, mark)
}

// A countdown is a timeout in the program's memory, which the kernel shortens when the call is interrupted.
type countdown struct {
	address func(*unix.PtraceRegs) uint64
	unit    time.Duration // Of its second word.
}

var countdowns = map[uint32]countdown{
	unix.SYS_SELECT:   {func(r *unix.PtraceRegs) uint64 { return r.R8 }, time.Microsecond},
	unix.SYS_PSELECT6: {func(r *unix.PtraceRegs) uint64 { return r.R8 }, time.Nanosecond},
	unix.SYS_PPOLL:    {func(r *unix.PtraceRegs) uint64 { return r.Rdx }, time.Nanosecond},
}

// keepCountdown tags such a call with its deadline. In a restored thread, whose timeout
// lacks the time since the cut, it takes that off.
func (t *Thread) keepCountdown(c countdown, mark tag) {
	var b [16]byte
	addr, now := c.address(t.Regs), t.Process.Now()
	if _, err := t.Process.ReadAt(b[:], int64(addr)); addr == 0 || err != nil || le.Uint64(b[:]) >= 1<<32 {
		return
	}
	left := time.Duration(le.Uint64(b[:]))*time.Second + time.Duration(le.Uint64(b[8:]))*c.unit
	if mark&tagAlarm != 0 && mark.left(now) < left {
		left = max(mark.left(now), 0)
		_, _ = t.Process.WriteAt(amd64.Words(uint64(left/time.Second), uint64(left%time.Second/c.unit)), int64(addr)) // Otherwise it ends late.
	}
	t.Regs.Orig_rax = joinCall(uint32(t.Regs.Orig_rax), timedTag(now, left))
}

// CountsDown reports whether the call nr has a timeout that the kernel shortens in place.
func CountsDown(nr uint32) bool {
	_, ok := countdowns[nr]
	return ok
}

// AlarmCountdown asks for an alarm in a call that counts down and has a tag, since its timeout stands still until the thread runs again.
func AlarmCountdown(regs *unix.PtraceRegs) {
	nr, mark := splitCall(regs)
	if _, counts := countdowns[nr]; counts && mark&tagTimed != 0 {
		regs.Orig_rax = joinCall(nr, mark|tagAlarm)
	}
}

// AwaitsFirstMessage reports whether the thread goes back to a recvmmsg that has a timeout of its own.
func (t *Thread) AwaitsFirstMessage() bool {
	nr, _ := splitCall(t.Regs)
	return nr == unix.SYS_RECVMMSG && t.Regs.R8 != 0 && amd64.WillRestart(t.Regs)
}

// keepReceiptDeadline takes the time that such a call has waited off that timeout. The kernel does so itself when the call returns messages.
func (t *Thread) keepReceiptDeadline(n Nap) {
	if !t.AwaitsFirstMessage() {
		return
	}
	if timeout, ok := t.timespec(t.Regs.R8); ok {
		left := n.left(timeout, t.Switches)
		_, _ = t.Process.WriteAt(amd64.Words(uint64(left/time.Second), uint64(left%time.Second)), int64(t.Regs.R8)) // Otherwise it ends late.
	}
}

// markSeen makes sure that a call which will restart has a tag.
func (t *Thread) markSeen() {
	if nr, mark := splitCall(t.Regs); mark == 0 && amd64.WillRestart(t.Regs) && t.Regs.Rax != amd64.RestartBlock {
		t.Regs.Orig_rax = joinCall(nr, tagSeen)
	}
}

// keepWaiting covers a call like ppoll that blocks, only while it waits, a signal which is
// pending. The stop lifts that block. The handler then runs before the call starts again,
// as after any stop, and must not make it fail.
func (t *Thread) keepWaiting() {
	pending := t.Status.Pending | t.Status.SharedPending
	if t.Regs.Rax == amd64.RestartNoHand && pending&^t.Status.Blocked == 0 && pending&^t.Mask != 0 {
		*t.Regs = amd64.Rewound(*t.Regs)
	}
}

// Portable returns the registers with which a copy of the thread carries on. A call that
// would restart from state in this kernel starts again, and ends by an alarm. If nothing
// tells any more which call that was, it fails with EINTR.
func (t *Thread) Portable() (unix.PtraceRegs, error) {
	regs := *t.Regs
	forgetIdentity(&regs)
	AlarmCountdown(&regs)
	nr, mark := splitCall(&regs)
	restarting := func() error { return fmt.Errorf("pid %d is restarting a call: %w", t.NSTid, obstacle.Busy) }
	if nr == unix.SYS_RESTART_SYSCALL && -regs.Rax == uint64(unix.ENOSYS) && t.Debugged { // It is held at the entry.
		return regs, restarting()
	}
	if regs.Orig_rax == amd64.NoSyscall || regs.Rax != amd64.RestartBlock && (nr != unix.SYS_RESTART_SYSCALL || regs.Rax != amd64.RestartNoHand) {
		return regs, nil
	}
	kind := int(mark >> tagKindBit)
	if kind == 0 || kind >= len(blockCalls) {
		if t.Notes.unseen {
			return regs, restarting()
		}
		regs.Rax, regs.Orig_rax = amd64.Interrupted, amd64.NoSyscall
		return regs, nil
	}
	if mark&tagTimed != 0 {
		mark |= tagAlarm
	}
	regs.Rax, regs.Orig_rax = amd64.RestartNoHand, joinCall(blockCalls[kind], mark)
	return regs, nil
}

// Unwind covers a thread that the kernel has set back to make its call again, and that has not done so yet.
//
// If that is restart_syscall, it undoes this. A copy of the thread would otherwise call into state that its kernel lacks.
// A thread that has yet to leave the kernel still names any other call, whose number in RAX would pass for its result.
// A call that has returned is where RCX says.
func (t *Thread) Unwind() {
	switch r := t.Regs; {
	case uint32(r.Rax) == unix.SYS_RESTART_SYSCALL && t.HasSyscallAt(r.Rip):
		r.Orig_rax, r.Rax, r.Rip = r.Rax, amd64.RestartNoHand, r.Rip+2
	case r.Rax == r.Orig_rax && r.Rip != r.Rcx && t.HasSyscallAt(r.Rip):
		r.Orig_rax = amd64.NoSyscall
	}
}

// HasSyscallAt reports whether the thread has a SYSCALL instruction at addr.
func (t *Thread) HasSyscallAt(addr uint64) bool {
	var code [2]byte
	_, err := t.Process.ReadAt(code[:], int64(addr))
	return err == nil && code == [2]byte{0x0f, 0x05}
}

// lets reports whether the thread's filters let through a call that returns to after, or ask a debugger that listens. Its last two arguments are those in regs.
func (t *Thread) lets(f seccomp.Filters, nr uint32, after uint64, args [4]uint64, regs unix.PtraceRegs) bool {
	regs.Orig_rax, regs.Rip, regs.Rdi, regs.Rsi, regs.Rdx, regs.R10 = uint64(nr), after, args[0], args[1], args[2], args[3]
	verdict := f.Judge(regs)
	return verdict == seccomp.Allowed || verdict == seccomp.Logged || verdict == seccomp.Traced && t.DebuggerListens
}

// MayRestart reports whether the thread's filters let it go on with its call through restart_syscall, which no program makes itself.
func (t *Thread) MayRestart() bool {
	f, err := t.Process.Filters()
	r := *t.Regs
	return err == nil && t.lets(f, unix.SYS_RESTART_SYSCALL, r.Rip, amd64.Arguments(&r), r)
}

// FailsOnStop reports whether a stop makes the call nr fail with EINTR.
func FailsOnStop(nr uint32) bool { return waits[nr].failsOnStop }

// IsWait reports whether the call nr may sleep in a way that a stop would disturb.
func IsWait(nr uint32) bool {
	_, ok := waits[nr]
	return ok
}

// UsesRestartBlock reports whether the kernel may go on with the call nr through restart_syscall.
func UsesRestartBlock(nr uint32) bool { return slices.Contains(blockCalls[1:], nr) }
