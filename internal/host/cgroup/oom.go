package cgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// killLag is for how long after a group has run out of its own memory a kill is put down to that. One shortage can take several.
const killLag = 10 * time.Second

// Kills are processes that the kernel has killed for want of memory.
type Kills struct {
	// Own counts those for the group's limit, and Outside those for the machine's memory or a limit further up.
	Own, Outside int64
	// Names has those of them that the kernel has logged.
	Names []string
}

// An OOMWatch tells why a group's processes were killed. The kernel counts kills of every cause together,
// and apart from them the times that the group's own limit could not be kept. Goroutines may share it.
type OOMWatch struct {
	group *Group

	mu sync.Mutex
	// Version 1 counts no such times. It signals notices for them and for those further up, and above for the latter alone.
	// These two and the kernel's log are -1 if they are not open.
	notices, above, log int
	// kills and shortages are the counts so far, and shortAt is when the second last rose.
	kills, shortages int64
	shortAt          time.Time
	// noticed is the signals of notices less those of above.
	noticed int64
}

// WatchOOM begins a watch. It reports the kills from before only if the group has never met its limit.
func (g *Group) WatchOOM() *OOMWatch {
	w := &OOMWatch{group: g, notices: -1, above: -1, log: -1}
	if dir := g.paths.Memory; dir != g.paths.Unified {
		if w.above = subscribe(filepath.Dir(dir)); w.above >= 0 {
			w.notices = subscribe(dir)
		}
	}
	if log, err := unix.Open("/dev/kmsg", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil { // Otherwise victims have no names.
		w.log = log
		_, _ = unix.Seek(log, 0, io.SeekEnd)
	}
	if met := w.limitMet(); met > 0 {
		w.kills, _ = g.OOMKills() // A failure shows at the first look.
		if w.shortAt = time.Now(); w.notices < 0 {
			w.shortages = met
		}
	}
	return w
}

// subscribe returns an eventfd that counts the shortages of the version 1 group at dir and of those above it, or -1.
func subscribe(dir string) int {
	control, err := os.Open(filepath.Join(dir, "memory.oom_control"))
	if err != nil {
		return -1
	}
	defer control.Close()
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return -1
	}
	if write(dir, "cgroup.event_control", fmt.Sprint(fd, control.Fd())) != nil {
		unix.Close(fd)
		return -1
	}
	return fd
}

func drain(eventfd int) int64 {
	var count [8]byte
	_, _ = unix.Read(eventfd, count[:]) // It fails if the count is 0.
	return int64(binary.NativeEndian.Uint64(count[:]))
}

// limitMet returns the kernel's count of shortages. That of version 1 includes those which dropping caches has cured.
func (w *OOMWatch) limitMet() int64 {
	p := w.group.paths
	if p.Memory == p.Unified {
		count, _ := readKey(p.Memory, "memory.events", "oom") // It fails only as the group ends.
		return count
	}
	count, _ := readNumber(p.Memory, "memory.failcnt")
	return count
}

// Look returns the kills since the last look. They should be a few seconds apart at most.
// The kernel counts a kill before its victim can be seen to end.
func (w *OOMWatch) Look(now time.Time) (k Kills, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	kills, err := w.group.OOMKills() // A kill follows its shortage, and so is read first.
	if err != nil {
		return k, err
	}
	var shortages int64
	if w.notices >= 0 {
		w.noticed += drain(w.notices)
		w.noticed -= drain(w.above) // The kernel signals it first.
		shortages = w.noticed
	} else {
		shortages = w.limitMet()
	}
	if shortages > w.shortages {
		w.shortages, w.shortAt = shortages, now
	}
	if kills <= w.kills {
		return k, nil
	}
	if now.Sub(w.shortAt) < killLag {
		k.Own = kills - w.kills
	} else {
		k.Outside = kills - w.kills
	}
	w.kills, k.Names = kills, w.victims()
	return k, nil
}

// victims returns the names of the group's victims that the kernel has logged since the last call. It logs ten in 5 s at most.
func (w *OOMWatch) victims() (names []string) {
	record, mark := make([]byte, 8192), "/"+filepath.Base(w.group.paths.Memory)+",task="
	for {
		n, err := unix.Read(w.log, record)
		if errors.Is(err, unix.EPIPE) { // Some records have been overwritten.
			continue
		} else if err != nil || n == 0 {
			return names
		}
		if _, rest, ours := strings.Cut(string(record[:n]), mark); ours {
			name, _, _ := strings.Cut(rest, ",pid=")
			names = append(names, name)
		}
	}
}

// Close ends the watch.
func (w *OOMWatch) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, fd := range []*int{&w.notices, &w.above, &w.log} {
		if *fd >= 0 {
			unix.Close(*fd)
			*fd = -1
		}
	}
}
