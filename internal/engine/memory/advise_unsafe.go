package memory

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// adviseOn gives the kernel advice on pages of another process. It may go unheeded.
func adviseOn(pidfd int, r page.Range, advice uintptr) {
	vector := [2]uint64{r.Start, r.Len()}
	_, _, _ = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(pidfd), uintptr(unsafe.Pointer(&vector)), 1, advice, 0, 0)
}
