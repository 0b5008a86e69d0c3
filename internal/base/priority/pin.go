package priority

import (
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// PinProgram keeps the calling process's code and constants in memory, which needs CAP_IPC_LOCK. A thread that
// waits for a page of them cannot be preempted, so the next garbage collection stops all others until the disk has answered.
func PinProgram() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	mappings, err := self.ProcMaps()
	if err != nil {
		return err
	}
	for _, m := range mappings {
		if m.Inode == 0 || m.Perms.Shared || !m.Perms.Read {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MLOCK, m.StartAddr, m.EndAddr-m.StartAddr, 0); errno != 0 {
			return fmt.Errorf("lock %s in memory: %w", m.Pathname, errno)
		}
	}
	return nil
}
