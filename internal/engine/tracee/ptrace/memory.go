package ptrace

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
)

// accessMemory makes an [OpRead] or [OpWrite]. The kernel judges by the thread whose mem file was opened, so no file is kept.
func accessMemory(r Request, buf []byte) (int, error) {
	mem, err := unix.Open(hostproc.Path(r.Tid, "mem"), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(mem)
	transfer := unix.Pread
	if r.Op == OpWrite {
		transfer = unix.Pwrite
	}
	n, err := transfer(mem, buf, int64(r.Addr))
	if n == 0 { // The address space has ended.
		return 0, unix.ESRCH
	}
	return max(n, 0), err
}
