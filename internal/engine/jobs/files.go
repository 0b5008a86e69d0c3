package jobs

import (
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

var (
	le = binary.LittleEndian

	// These match parts of fdinfo and of timers under /proc. A timer on processor time stands still with its process.
	epollTarget = regexp.MustCompile(`(?m)^tfd: +(\d+) events: +[0-9a-f]*[13579bdf] `)
	timerValue  = regexp.MustCompile(`it_value: \((\d+), (\d+)\)`)
	posixTimer  = regexp.MustCompile(`(?m)^ClockID: [017]$`)
)

// mostPolled is how many descriptors of a poll or select are looked at.
const mostPolled = 1024

// files are a process's open ones.
type files struct {
	pid   pidns.HostPID
	links map[int]string
}

func filesOf(pid pidns.HostPID) files {
	f := files{pid, map[int]string{}}
	entries, _ := os.ReadDir(hostproc.Path(pid, "fd")) // One that is gone has none.
	for _, e := range entries {
		if link, err := os.Readlink(hostproc.Path(pid, "fd/"+e.Name())); err == nil {
			f.links[number(e.Name())] = link
		}
	}
	return f
}

// number returns the largest for digits that do not fit.
func number(digits string) int {
	n, _ := strconv.ParseInt(digits, 10, 32)
	return int(n)
}

// matches returns those of pattern in the fdinfo of the files of a kind.
func (f files) matches(kind string, pattern *regexp.Regexp) (found [][]string) {
	for fd, link := range f.links {
		if link == "anon_inode:["+kind+"]" {
			info, _ := os.ReadFile(hostproc.Path(f.pid, fmt.Sprint("fdinfo/", fd))) // It has been closed.
			found = append(found, pattern.FindAllStringSubmatch(string(info), -1)...)
		}
	}
	return found
}

// isInput reports whether a descriptor is for the standard input or a terminal.
func (f files) isInput(fd int) bool {
	link := f.links[fd]
	return link != "" && link == f.links[0] || link == "/dev/tty" || strings.HasPrefix(link, "/dev/pts/") && link != "/dev/pts/ptmx"
}

// pollsInput reports whether the process has an event loop that waits for input.
func (f files) pollsInput() bool {
	return slices.ContainsFunc(f.matches("eventpoll", epollTarget), func(m []string) bool { return f.isInput(number(m[1])) })
}

// awaitsInput reports whether input would end the thread's call.
func (f files) awaitsInput(t thread) bool {
	switch t.Number {
	case unix.SYS_READ, unix.SYS_READV:
		return f.isInput(int(int32(t.Args[0])))
	case unix.SYS_POLL, unix.SYS_PPOLL:
		for entry := range slices.Chunk(t.read(t.Args[0], 8*min(uint32(t.Args[1]), mostPolled)), 8) {
			if le.Uint16(entry[4:])&unix.POLLIN != 0 && f.isInput(int(le.Uint32(entry))) {
				return true
			}
		}
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		set := t.read(t.Args[1], (min(uint32(t.Args[0]), mostPolled)+7)/8)
		for fd := range 8 * len(set) {
			if set[fd/8]&(1<<(fd%8)) != 0 && f.isInput(fd) {
				return true
			}
		}
	}
	return false
}

// read returns nil if the thread has no such memory.
func (t thread) read(address uint64, size uint32) []byte {
	b := make([]byte, size)
	if address == 0 || size == 0 || !hostproc.ReadMemory(t.tid, b, address) {
		return nil
	}
	return b
}

// nextTimer returns how soon a timerfd fires.
func (f files) nextTimer() time.Duration {
	next := never
	for _, m := range f.matches("timerfd", timerValue) {
		if left := time.Duration(number(m[1]))*time.Second + time.Duration(number(m[2])); left > 0 {
			next = min(next, left)
		}
	}
	return next
}

// hasPOSIXTimer does not tell whether that is armed.
func hasPOSIXTimer(pid pidns.HostPID) bool {
	timers, _ := os.ReadFile(hostproc.Path(pid, "timers")) // One that is gone has none.
	return posixTimer.Match(timers)
}
