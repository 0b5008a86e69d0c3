package packstore

import (
	"os"
	"time"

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

// A provisional cut's pack that has lived for lasting is written back, with so many others at most.
const lasting, lastingWidth = 12 * time.Second, 2

var lastingTurns = make(chan struct{}, lastingWidth)

// writeBackLater spares the disk a pack that dies young, and keeps the others from staying dirty. Dying, if not nil, reports whether the pack is about to die.
func writeBackLater(path string, dying func() bool) {
	time.AfterFunc(lasting, func() {
		if dying != nil && dying() {
			return
		}
		lastingTurns <- struct{}{}
		_ = writeBack(path) // It may have gone, and is verified when it is read.
		<-lastingTurns
	})
}
