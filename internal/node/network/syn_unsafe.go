package network

import (
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// savedSYN returns the headers of the packet that began an accepted connection, or nothing.
func savedSYN(conn net.Conn) []byte {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil
	}
	headers := make([]byte, 128)
	size, errno := uint32(len(headers)), unix.EBADF
	_ = raw.Control(func(fd uintptr) { // It leaves errno set if it fails.
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_TCP, unix.TCP_SAVED_SYN,
			uintptr(unsafe.Pointer(&headers[0])), uintptr(unsafe.Pointer(&size)), 0)
	})
	if errno != 0 {
		return nil
	}
	return headers[:size]
}
