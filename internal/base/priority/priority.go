// Package priority puts Stet's own processes ahead of actors in the queue for processors.
//
// An actor stays stopped while its worker waits for a processor, and a late lease stops
// a whole node, so busy actors must not be able to crowd them out.
package priority

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Nice values. A thread then weighs as much as 9 ordinary ones. The session's weight
// is shared by all its threads on all processors, and equals 28.
const threadNice, sessionNice = -10, -15

// Raise raises the priority of the calling process, which needs CAP_SYS_NICE. Its
// children inherit that, unless they start a session and call [Reset].
func Raise() error {
	if err := eachThread(func(tid int) error {
		return unix.SchedSetAttr(tid, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: threadNice}, 0)
	}); err != nil {
		return fmt.Errorf("raise priority: %w", err)
	}
	raised.Store(true)
	// With autogroups (see sched(7)), a thread's nice value counts only within its
	// session. One that the process does not lead is somebody's terminal.
	if session, _ := unix.Getsid(0); session != os.Getpid() {
		return nil
	}
	f, err := os.OpenFile("/proc/self/autogroup", os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprint(f, sessionNice)
	return errors.Join(err, f.Close())
}

// Reset takes back from the calling thread any priority above the ordinary.
func Reset() error {
	// The system call gives 20 less the nice value.
	level, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	return unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: int32(max(0, 20-level))}, 0)
}
