package tty

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// inject hands bytes to the line discipline of fd's end. Unlike a write to the other
// end it takes effect before it returns, under the modes of that moment.
func inject(fd int, data ...byte) error {
	for i := range data {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.TIOCSTI, uintptr(unsafe.Pointer(&data[i]))); errno != 0 {
			return fmt.Errorf("TIOCSTI: %w", errno)
		}
	}
	return nil
}

// OpenSlave opens the other end of master for a [Pair].
func OpenSlave(master int) (int, error) {
	const flags = unix.O_RDWR | unix.O_NOCTTY | unix.O_NONBLOCK | unix.O_CLOEXEC
	fd, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(master), unix.TIOCGPTPEER, flags)
	if errno != 0 {
		return -1, fmt.Errorf("open the slave: %w", errno)
	}
	return int(fd), nil
}
