package doctor

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeTracking asks for asynchronous write protection, which came to Linux
// together with PAGEMAP_SCAN.
func writeTracking() error {
	const (
		userModeOnly = 1          // UFFD_USER_MODE_ONLY
		ioctlAPI     = 0xc018aa3f // UFFDIO_API
		wpAsync      = 1 << 15    // UFFD_FEATURE_WP_ASYNC
	)
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userModeOnly, 0, 0)
	if errno != 0 {
		return fmt.Errorf("userfaultfd: %w", errno)
	}
	defer unix.Close(int(fd))
	api := struct{ version, features, ioctls uint64 }{version: 0xaa, features: wpAsync}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, ioctlAPI, uintptr(unsafe.Pointer(&api))); errno != 0 {
		return fmt.Errorf("userfaultfd has no asynchronous write protection: %w", errno)
	}
	return nil
}
