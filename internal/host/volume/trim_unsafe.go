package volume

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// fitrim discards the free runs of at least minLen bytes, in the block groups where
// something has been freed since the last call.
func fitrim(fd int, minLen uint64) error {
	const request = 0xc0185879 // FITRIM
	arg := struct{ start, len, minLen uint64 }{0, math.MaxInt64, minLen}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(&arg))); errno != 0 {
		return errno
	}
	return nil
}
