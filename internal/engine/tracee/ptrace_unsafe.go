package tracee

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

func ptrace(request, tid int, addr, data uintptr) error {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), addr, data, 0, 0)
	return ptraceError(errno)
}

// afterRequest lets a test end the tracer at each step in turn.
var afterRequest = func() {}

func ptraceError(errno unix.Errno) error {
	afterRequest()
	if errno == 0 {
		return nil
	}
	return gone(errno)
}

// ptraceCount makes a request whose data is a buffer, and returns its result.
func ptraceCount(request, tid int, addr uintptr, buf []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), addr, uintptr(unsafe.Pointer(unsafe.SliceData(buf))), 0, 0)
	return int(n), ptraceError(errno)
}

func ptraceBuffer(request, tid int, addr uintptr, buf []byte) error {
	_, err := ptraceCount(request, tid, addr, buf)
	return err
}

func ptraceRegs(request, tid int, regs *unix.PtraceRegs) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), 0, uintptr(unsafe.Pointer(regs)), 0, 0)
	return ptraceError(errno)
}

// ptraceRegset gets or sets a register set, and returns its size.
func ptraceRegset(request, tid int, set uintptr, buf []byte) (int, error) {
	iov := unix.Iovec{Base: &buf[0], Len: uint64(len(buf))}
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(tid), set, uintptr(unsafe.Pointer(&iov)), 0, 0)
	return int(iov.Len), ptraceError(errno)
}

// peekSiginfo fills infos from a queue of pending signals, starting at index from.
func peekSiginfo(tid, from int, flags uint32, infos []Siginfo) (int, error) {
	args := struct {
		off       uint64
		flags, nr uint32
	}{uint64(from), flags, uint32(len(infos))}
	n, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(tid), uintptr(unsafe.Pointer(&args)), uintptr(unsafe.Pointer(&infos[0])), 0, 0)
	return int(n), ptraceError(errno)
}

// waitEvent returns the thread's latest stop or its end, if any, without blocking.
func waitEvent(tid, flags int) (event, error) {
	var info Siginfo
	flags |= unix.WEXITED | unix.WNOHANG | unix.WALL
	_, _, errno := unix.RawSyscall6(unix.SYS_WAITID, unix.P_PID, uintptr(tid), uintptr(unsafe.Pointer(&info)), uintptr(flags), 0, 0)
	if errno != 0 {
		return event{}, errno
	}
	return event{code: int32(le.Uint32(info[8:])), status: int32(le.Uint32(info[24:]))}, nil
}

func robustList(tid int) (head uint64, err error) {
	var size uint64
	_, _, errno := unix.RawSyscall(unix.SYS_GET_ROBUST_LIST, uintptr(tid), uintptr(unsafe.Pointer(&head)), uintptr(unsafe.Pointer(&size)))
	return head, ptraceError(errno)
}

// muteStops keeps the kernel from sending this process a SIGCHLD for each stop of a
// tracee. Nothing waits for those, and each would interrupt one of its threads.
var muteStops = sync.OnceFunc(func() {
	const noChildStop = 1
	var action struct{ handler, flags, restorer, mask uint64 }
	if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), 0, uintptr(unsafe.Pointer(&action)), 8, 0, 0); errno == 0 {
		action.flags |= noChildStop
		_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0) // It only saves time.
	}
})
