package devnum

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// watchHolders takes back the numbers of another worker on this machine that was killed with its
// actors, before other software mounts under them. Their successors here will want them. It never returns.
func watchHolders() {
	const period = time.Second
	for {
		others := otherHolders()
		n, _ := unix.Poll(others, int(period.Milliseconds()))
		for _, o := range others {
			unix.Close(int(o.Fd))
		}
		// Its actors' file systems go one by one.
		for wait := time.Millisecond; n > 0 && wait < period/4; wait += wait / 4 {
			_ = Guard(func() error { return nil }) // The next start reports a lasting failure.
			time.Sleep(wait)
		}
	}
}

// otherHolders returns a pidfd for each, and removes the links of those that have ended.
func otherHolders() (pidfds []unix.PollFd) {
	links, _ := filepath.Glob(dir + "/*")
	for _, link := range links {
		var ino, pid int
		if _, err := fmt.Sscanf(filepath.Base(link), "%d-%d", &ino, &pid); err != nil || pid == os.Getpid() {
			continue
		}
		if _, err := os.Stat(link); errors.Is(err, os.ErrNotExist) {
			_ = os.Remove(link)
		} else if fd, err := unix.PidfdOpen(pid, 0); err == nil {
			pidfds = append(pidfds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
		}
	}
	return pidfds
}
