package program

import (
	"syscall"
	"unsafe"
)

// These are what package syscall lacks. Package unix has them, but is initialized milliseconds later.

const (
	atWorkingDir, atNoFollow, atRemoveDir = -100, 0x100, 0x200
	seekData, seekHole                    = 3, 4
	ofdGetLock, ofdSetLock                = 36, 37
	pathMax                               = 4096
)

func text(s string) unsafe.Pointer { return data([]byte(s + "\x00")) }

func data(p []byte) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(p)) }

func result(n, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func failure(n, _ uintptr, errno syscall.Errno) error {
	_, err := result(n, 0, errno)
	return err
}

func setName(name string) error {
	return failure(syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_NAME, uintptr(text(name)), 0))
}

func rmdirat(dir int, name string) error {
	return failure(syscall.Syscall(syscall.SYS_UNLINKAT, uintptr(dir), uintptr(text(name)), atRemoveDir))
}

func lutimes(path string, times *[2]syscall.Timespec) error {
	dir := atWorkingDir
	return failure(syscall.Syscall6(syscall.SYS_UTIMENSAT, uintptr(dir), uintptr(text(path)), uintptr(unsafe.Pointer(times)), atNoFollow, 0, 0))
}

func llistxattr(path string, names []byte) (int, error) {
	return result(syscall.Syscall(syscall.SYS_LLISTXATTR, uintptr(text(path)), uintptr(data(names)), uintptr(len(names))))
}

func lgetxattr(path, name string, value []byte) (int, error) {
	return result(syscall.Syscall6(syscall.SYS_LGETXATTR, uintptr(text(path)), uintptr(text(name)), uintptr(data(value)), uintptr(len(value)), 0, 0))
}

func lsetxattr(path, name string, value []byte) error {
	return failure(syscall.Syscall6(syscall.SYS_LSETXATTR, uintptr(text(path)), uintptr(text(name)), uintptr(data(value)), uintptr(len(value)), 0, 0))
}

func lremovexattr(path, name string) error {
	return failure(syscall.Syscall(syscall.SYS_LREMOVEXATTR, uintptr(text(path)), uintptr(text(name)), 0))
}

func fsetxattr(fd int, name string, value []byte) error {
	return failure(syscall.Syscall6(syscall.SYS_FSETXATTR, uintptr(fd), uintptr(text(name)), uintptr(data(value)), uintptr(len(value)), 0, 0))
}

func isMountRoot(path string) (bool, error) {
	const sysStatx, attrMountRoot = 332, 0x2000
	var st struct {
		_          [8]byte
		attributes uint64
		_          [240]byte
	}
	dir := atWorkingDir
	err := failure(syscall.Syscall6(sysStatx, uintptr(dir), uintptr(text(path)), atNoFollow, 0, uintptr(unsafe.Pointer(&st)), 0))
	return st.attributes&attrMountRoot != 0, err
}
