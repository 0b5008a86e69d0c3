package volume

import (
	"math"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An extent is the kernel's struct fiemap_extent.
type extent struct {
	at, physical, length, _, _ int64
	flags, _, _, _             uint32
}

// unwrittenExtents lists the blocks that f has set aside and not written, also beyond its end.
func unwrittenExtents(f *os.File) ([]extent, error) {
	const unwritten = 0x800
	list, err := extentsOf(f.Fd(), 0, math.MaxInt64)
	return slices.DeleteFunc(list, func(e extent) bool { return e.flags&unwritten == 0 }), err
}

// extentsOf lists those that meet a part of a file.
func extentsOf(fd uintptr, from, to int64) (list []extent, err error) {
	const fiemap = 0xc020660b
	var m struct {
		start, length      int64
		_, mapped, room, _ uint32
		extents            [64]extent
	}
	for m.start = from; ; {
		m.length, m.room = to-m.start, uint32(len(m.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, fiemap, uintptr(unsafe.Pointer(&m))); errno != 0 {
			return nil, os.NewSyscallError("FS_IOC_FIEMAP", errno)
		}
		for _, e := range m.extents[:m.mapped] {
			m.start, list = e.at+e.length, append(list, e)
		}
		if m.mapped < m.room || m.start >= to {
			return list, nil
		}
	}
}
