package rpc

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Thin is a socket's Control function. While few packets are in flight, TCP then repeats a lost one at even intervals,
// so that a heartbeat gets through soon after an interruption. With doubling ones, a gap of 0.6 s would last 1.4 s.
func Thin(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1) // It only saves time.
	})
}
