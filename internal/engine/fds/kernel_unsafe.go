package fds

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

const (
	kcmpFile     = 0
	kcmpEpollTFD = 7
)

// kcmp compares a kernel object of two threads. Its order is arbitrary but lasting.
func kcmp(tid1, tid2 pidns.HostPID, what, index1, index2 int) (int, error) {
	r, _, errno := unix.RawSyscall6(unix.SYS_KCMP, uintptr(tid1), uintptr(tid2), uintptr(what), uintptr(index1), uintptr(index2), 0)
	if errno != 0 {
		return 0, fmt.Errorf("kcmp: %w", errno)
	}
	return [...]int{0, -1, 1, 1}[r], nil
}

// kcmpTarget compares the description of s with the nth one that epoll watches under the number fd.
func kcmpTarget(s, epoll *slot, fd, nth int) (int, error) {
	target := [3]uint32{uint32(epoll.fd), uint32(fd), uint32(nth)}
	r, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(s.tid), uintptr(epoll.tid), kcmpEpollTFD, uintptr(s.fd), uintptr(unsafe.Pointer(&target)), 0)
	if errno != 0 {
		return 0, fmt.Errorf("kcmp: %w", errno)
	}
	return [...]int{0, -1, 1, 1}[r], nil
}

// fcntlPair makes an fcntl call whose result is two 32-bit numbers.
func fcntlPair(fd, cmd int) (pair [2]uint32, err error) {
	if _, _, errno := unix.RawSyscall(unix.SYS_FCNTL, uintptr(fd), uintptr(cmd), uintptr(unsafe.Pointer(&pair))); errno != 0 {
		return pair, errno
	}
	return pair, nil
}

// setTicks sets the count that the next read of a timerfd gives.
func setTicks(fd int, ticks uint64) error {
	const request = 0x40085400 // TFD_IOC_SET_TICKS
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(&ticks))); errno != 0 {
		return errno
	}
	return nil
}
