package kernel

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Mapping is a part of what a line of a maps file shows.
type Mapping struct {
	Start, End                     uint64
	Readable, Writable, Executable bool
	Device, Inode                  uint64
	Name                           string
}

// MappingAt asks an open maps file about the mapping at addr. buf has room for its name, or is nil to do without.
func MappingAt(maps int, addr uint64, buf []byte) (Mapping, error) {
	const procmapQuery, readable, writable, executable = 0xC0686611, 1, 2, 4 // From linux/fs.h.
	arg := struct {
		size, flags, addr             uint64
		start, end, permissions, _, _ uint64
		inode                         uint64
		major, minor, nameSize, skip  uint32
		name, buildID                 *byte
	}{size: 104, addr: addr, nameSize: uint32(len(buf)), name: unsafe.SliceData(buf)}
	errno := unix.EINTR
	for errno == unix.EINTR {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(maps), procmapQuery, uintptr(unsafe.Pointer(&arg)))
	}
	if errno != 0 {
		return Mapping{}, errno
	}
	may := func(bit uint64) bool { return arg.permissions&bit != 0 }
	return Mapping{arg.start, arg.end, may(readable), may(writable), may(executable), unix.Mkdev(arg.major, arg.minor), arg.inode, string(buf[:max(arg.nameSize, 1)-1])}, nil
}
