package memory

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// pageOut asks the kernel to reclaim pages of another process.
func pageOut(pidfd int, r page.Range) {
	vector := [2]uint64{r.Start, r.Len()}
	_, _, _ = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&vector)), 1, unix.MADV_PAGEOUT, 0, 0)
}
