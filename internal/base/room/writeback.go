package room

import (
	"os"

	"golang.org/x/sys/unix"
)

// WriteBackError returns why the disk has failed a write that the host had cached for f, as a thin volume does whose pool is full.
// It waits for no write, and tells of each failure once.
func WriteBackError(f *os.File) error {
	const nowhere = 1 << 62 // Waiting for a range that holds nothing only collects the error.
	return os.NewSyscallError("write cached pages back", unix.SyncFileRange(int(f.Fd()), nowhere, 1, unix.SYNC_FILE_RANGE_WAIT_BEFORE))
}
