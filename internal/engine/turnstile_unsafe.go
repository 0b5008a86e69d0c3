package engine

import (
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// nextCaller takes a call that waits at a seccomp listener, and returns its number and the host's
// id of its thread. It returns ENOENT if there is none, and [io.EOF] if there never will be.
func nextCaller(listener int) (id uint64, tid int, err error) {
	ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	if _, err := unix.Poll(ready, 0); err != nil {
		return 0, 0, err
	} else if ready[0].Revents&unix.POLLHUP != 0 {
		return 0, 0, io.EOF
	} else if ready[0].Revents&unix.POLLIN == 0 {
		return 0, 0, unix.ENOENT // The request would wait.
	}
	var call [10]uint64 // struct seccomp_notif
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
		return 0, 0, errno
	}
	return call[0], int(uint32(call[1])), nil
}

// letThrough has the kernel make a call that nextCaller took.
func letThrough(listener int, id uint64) error {
	answer := [3]uint64{id, 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE << 32} // struct seccomp_notif_resp
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer))); errno == 0 {
			return nil
		} else if errno != unix.EINTR {
			return errno
		}
	}
}
