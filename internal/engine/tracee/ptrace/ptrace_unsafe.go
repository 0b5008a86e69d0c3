package ptrace

import (
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

// Direct is the port of a thread that is itself the tracees' tracer.
type Direct struct{}

func (Direct) exchange(list []Operation) { RunOperations(list, MakeRequest) }

// MakeRequest makes a request from the caller's own thread.
func MakeRequest(r Request, buf []byte) (result int, err error) {
	var n uintptr
	var errno unix.Errno
	op, tid := uintptr(r.Op), uintptr(r.Tid)
	if r.Op == OpDivert {
		if op = unix.PTRACE_SETREGS; r.Data != 0 {
			if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_SETOPTIONS, tid, 0, r.Data, 0, 0); errno != 0 {
				return 0, errno
			}
		}
	}
	switch {
	case r.Op == OpRead || r.Op == OpWrite:
		return accessMemory(r, buf)
	case r.Op == OpWait:
		_, _, errno = unix.RawSyscall6(unix.SYS_WAITID, unix.P_PID, tid, uintptr(unsafe.Pointer(&buf[0])), r.Data, 0, 0)
	case r.Op == unix.PTRACE_GETREGSET || r.Op == unix.PTRACE_SETREGSET:
		iov := unix.Iovec{Base: &buf[0], Len: uint64(len(buf))}
		_, _, errno = unix.RawSyscall6(unix.SYS_PTRACE, op, tid, r.Addr, uintptr(unsafe.Pointer(&iov)), 0, 0)
		n = uintptr(iov.Len)
	case r.Op == unix.PTRACE_PEEKSIGINFO: // The arguments are at the start of the buffer, and read first.
		n, _, errno = unix.RawSyscall6(unix.SYS_PTRACE, op, tid, uintptr(unsafe.Pointer(&buf[0])), uintptr(unsafe.Pointer(&buf[0])), 0, 0)
	case len(buf) > 0:
		n, _, errno = unix.RawSyscall6(unix.SYS_PTRACE, op, tid, r.Addr, uintptr(unsafe.Pointer(&buf[0])), 0, 0)
	default: // Seizing may sleep.
		n, _, errno = unix.Syscall6(unix.SYS_PTRACE, op, tid, r.Addr, r.Data, 0, 0)
	}
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// RobustList returns the address of a thread's list of robust futexes.
func RobustList(tid pidns.HostPID) (head uint64, err error) {
	var size uint64
	if _, _, errno := unix.RawSyscall(unix.SYS_GET_ROBUST_LIST, uintptr(tid), uintptr(unsafe.Pointer(&head)), uintptr(unsafe.Pointer(&size))); errno != 0 {
		return 0, hostproc.Gone(errno)
	}
	return head, nil
}

// send sends a message. There is room for it, because each end sends only one at a time.
func send(conn int, message []byte) error {
	const flags = unix.MSG_NOSIGNAL | unix.MSG_DONTWAIT
	if _, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(conn), uintptr(unsafe.Pointer(&message[0])), uintptr(len(message)), flags, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// receiveAtOnce returns a message that comes within the socket's timeout, or else nil. It waits
// without telling Go's scheduler, which would give the processor to another thread meanwhile.
func receiveAtOnce(conn int, room []byte) []byte {
	n, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(conn), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)))
	if errno != 0 || n < HeaderSize {
		return nil
	}
	return room[:n]
}

// currentCPU returns the processor that runs the caller.
func currentCPU() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0) // It cannot fail.
	return int(cpu)
}

// MuteStops keeps the kernel from sending this process a SIGCHLD for each stop of a
// tracee. Nothing waits for those, and each would interrupt one of its threads.
var MuteStops = sync.OnceFunc(func() {
	const noChildStop = 1
	var action struct{ handler, flags, restorer, mask uint64 }
	if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), 0, uintptr(unsafe.Pointer(&action)), 8, 0, 0); errno == 0 {
		action.flags |= noChildStop
		_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0) // It only saves time.
	}
})

// HoldsAny reports whether the calling thread has a tracee or a child.
func HoldsAny() bool {
	const flags = unix.WEXITED | unix.WNOHANG | unix.WNOWAIT | unix.WALL | unix.WNOTHREAD
	return !errors.Is(unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), flags, nil), unix.ECHILD)
}

// WaitAny collects an event of any of the calling thread's tracees, or returns a tid of 0.
func WaitAny() (tid pidns.HostPID, _ Event) {
	var info Siginfo
	const flags = unix.WEXITED | unix.WNOHANG | unix.WCLONE | unix.WNOTHREAD // Which leaves out its ordinary children.
	_, _, _ = unix.RawSyscall6(unix.SYS_WAITID, unix.P_ALL, 0, uintptr(unsafe.Pointer(&info)), flags, 0, 0)
	return pidns.HostPID(le.Uint32(info[16:])), EventIn(info[:])
}
