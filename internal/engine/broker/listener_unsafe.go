package broker

import (
	"errors"
	"io"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// A Call is a system call that waits at a seccomp listener. Its methods return ENOENT once it has been interrupted.
type Call struct {
	// Caller is the host's id of its thread.
	Caller pidns.HostPID
	Nr     uint32
	Args   [6]uint64

	id       uint64
	listener *os.File
}

// Next takes a call that waits. It returns ENOENT if there is none, and [io.EOF] if there never will be.
func Next(listener *os.File) (Call, error) {
	c := Call{listener: listener}
	if err := c.control(func(fd uintptr) error {
		ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, 0); err != nil {
			return err
		} else if ready[0].Revents&unix.POLLHUP != 0 {
			return io.EOF
		} else if ready[0].Revents&unix.POLLIN == 0 {
			return unix.ENOENT // The request would wait.
		}
		return nil
	}); err != nil {
		return c, err
	}
	var call [10]uint64 // struct seccomp_notif
	err := c.ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call))
	c.id, c.Caller, c.Nr, c.Args = call[0], pidns.HostPID(uint32(call[1])), uint32(call[2]), [6]uint64(call[4:])
	return c, err
}

func (c Call) control(f func(fd uintptr) error) (err error) {
	conn, err := c.listener.SyscallConn()
	if err != nil {
		return err
	}
	if closed := conn.Control(func(fd uintptr) { err = f(fd) }); closed != nil {
		return closed
	}
	return err
}

func (c Call) ioctl(request uintptr, argument unsafe.Pointer) error {
	return c.control(func(fd uintptr) error {
		for {
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument)); errno == 0 {
				return nil
			} else if errno != unix.EINTR || request == unix.SECCOMP_IOCTL_NOTIF_RECV {
				return errno
			}
		}
	})
}

// Waits reports whether the call still does. What has been read of its caller before is then not of a later thread with that id.
func (c Call) Waits() bool {
	return c.ioctl(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&c.id)) == nil
}

func (c Call) answer(value uint64, failure unix.Errno, flags uint64) error {
	response := [3]uint64{c.id, value, uint64(-uint32(failure)) | flags<<32} // struct seccomp_notif_resp
	return c.ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
}

// Continue has the kernel make the call. The program can have changed what its arguments point at.
func (c Call) Continue() error { return c.answer(0, 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE) }

// Fail ends the call with an error.
func (c Call) Fail(failure unix.Errno) error { return c.answer(0, failure, 0) }

// returnFD ends the call with a copy of the caller's descriptor, which gets these flags.
func (c Call) returnFD(fd int, flags uint64) error {
	request := [3]uint64{c.id, unix.SECCOMP_ADDFD_FLAG_SEND | uint64(fd)<<32, flags << 32} // struct seccomp_notif_addfd
	// A signal would withdraw the descriptor, and leave the call to return 0.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before unix.Sigset_t
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, &before); err != nil {
		return err
	}
	return errors.Join(c.ioctl(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&request)), unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil))
}
