package hostproc

import (
	"sync"

	"golang.org/x/sys/unix"
)

// Watcher returns an inotify instance for those who only ask whether a watch still exists. Nobody reads or closes it.
// The process has one, since a user may have only 128.
var Watcher = sync.OnceValues(func() (int, error) { return unix.InotifyInit1(unix.IN_CLOEXEC) })
