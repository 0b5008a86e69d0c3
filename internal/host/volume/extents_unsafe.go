package volume

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An extent is the kernel's struct fiemap_extent.
type extent struct {
	at, _, length, _, _ int64
	flags, _, _, _      uint32
}

// unwrittenExtents lists the blocks that f has set aside and not written, also beyond its end.
func unwrittenExtents(f *os.File) (list []extent, err error) {
	const fiemap, unwritten = 0xc020660b, 0x800
	var m struct {
		start, length      int64
		_, mapped, room, _ uint32
		extents            [64]extent
	}
	for {
		m.length, m.room = math.MaxInt64, uint32(len(m.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), fiemap, uintptr(unsafe.Pointer(&m))); errno != 0 {
			return nil, os.NewSyscallError("FS_IOC_FIEMAP", errno)
		}
		for _, e := range m.extents[:m.mapped] {
			if m.start = e.at + e.length; e.flags&unwritten != 0 {
				list = append(list, e)
			}
		}
		if m.mapped < m.room {
			return list, nil
		}
	}
}
