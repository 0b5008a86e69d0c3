package packstore

import (
	"os"

	"golang.org/x/sys/unix"
)

// writeBack returns once the disk has been sent a file that is meant to last. Gigabytes of
// dirty pages would have the kernel throttle every volume and spool. See journal/three-hot-actors.md.
func writeBack(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return os.NewSyscallError("write a pack back", unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}
