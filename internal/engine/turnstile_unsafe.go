package engine

import (
	"io"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// nextAttach takes a call that waits at a seccomp listener.
// It returns ENOENT if there is none, and [io.EOF] if there never will be.
func nextAttach(listener int) (attach, error) {
	ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	if _, err := unix.Poll(ready, 0); err != nil {
		return attach{}, err
	} else if ready[0].Revents&unix.POLLHUP != 0 {
		return attach{}, io.EOF
	} else if ready[0].Revents&unix.POLLIN == 0 {
		return attach{}, unix.ENOENT // The request would wait.
	}
	var call [10]uint64 // struct seccomp_notif
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
		return attach{}, errno
	}
	return attach{call[0], pidns.HostPID(uint32(call[1])), call[4], int32(call[5])}, nil
}

// answer has a call that nextAttach took fail with refusal. If that is 0, the kernel makes it.
func answer(listener int, id uint64, refusal unix.Errno) error {
	response := [3]uint64{id, 0, uint64(-uint32(refusal))} // struct seccomp_notif_resp
	if refusal == 0 {
		response[2] = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE << 32
	}
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response))); errno == 0 {
			return nil
		} else if errno != unix.EINTR {
			return errno
		}
	}
}
