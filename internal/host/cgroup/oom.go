package cgroup

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// killLag is for how long after a group has run out of its own memory a kill is put down to that. One shortage can take several.
const killLag = 10 * time.Second

// judgedMark is the extended attribute of a group's directory that counts the kills which a watch has put down to its own limit.
// The next watch leaves those alone: that limit may have been raised since.
const judgedMark = "trusted.stet.own-kills"

// largestCharge is the most that one charge asks for, if its failure can cost a process: PAGE_ALLOC_COSTLY_ORDER.
const largestCharge = 8 << 12

// Kills are processes that the kernel has killed for want of memory.
type Kills struct {
	// Own counts those for the group's limit, and Outside those for the machine's memory or a limit further up.
	Own, Outside int64
	// Names has those of them that the kernel has logged.
	Names []string
}

// An OOMWatch tells why a group's processes were killed. The kernel counts kills of every cause together,
// and apart from them the times that the group's own limit could not be kept. Its log can overrule those counts. Goroutines may share it.
type OOMWatch struct {
	group *Group

	mu sync.Mutex
	// Version 1 counts no such times. It signals notices for them and for those further up, and above for the latter alone.
	// These two are -1 if they are not open.
	notices, above int
	log            oomLog
	// A kill is counted between its two lines in the log, so a look can fall between any two of the three.
	// killed and news are what the last look saw. A foreign victim stays news until it is counted.
	killed bool
	news   oomNews
	// kills and shortages are the counts so far, and shortAt is when the second last rose.
	kills, shortages int64
	shortAt          time.Time
	// noticed is the signals of notices less those of above.
	noticed int64
}

// WatchOOM begins a watch. It reports the kills from before only if they cannot all have been for the group's own limit.
func (g *Group) WatchOOM() *OOMWatch {
	w := &OOMWatch{group: g, notices: -1, above: -1, log: openOOMLog(filepath.Base(g.paths.Memory))}
	if dir := g.paths.Memory; dir != g.paths.Unified {
		if w.above = subscribe(filepath.Dir(dir)); w.above >= 0 {
			w.notices = subscribe(dir)
		}
	}
	kills, _ := g.OOMKills() // A failure shows at the first look.
	if kills > 0 {
		past := w.log.read() // Victims before its own kills were those of an earlier group of that name.
		w.news.foreign = past.foreign && int64(past.later) < kills
	} else {
		w.log.skip()
	}
	w.kills = g.judgedKills()
	met := w.limitMet()
	if met > 0 && !w.news.foreign {
		w.kills, w.shortAt = kills, time.Now()
		g.noteJudged(kills)
		if w.notices < 0 {
			w.shortages = met
		}
	}
	return w
}

func (g *Group) judgedKills() int64 {
	var count [8]byte
	_, _ = unix.Getxattr(g.paths.Memory, judgedMark, count[:]) // A group without the mark has none.
	return int64(binary.NativeEndian.Uint64(count[:]))
}

func (g *Group) noteJudged(kills int64) {
	_ = unix.Setxattr(g.paths.Memory, judgedMark, binary.NativeEndian.AppendUint64(nil, uint64(kills)), 0) // The next watch then goes by the kernel's counts.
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
	// The limit on the sum with swap is tried first, and newer kernels count no failure there. Its high-water mark shows that it was met.
	highest, _ := readNumber(p.Memory, "memory.memsw.max_usage_in_bytes")
	limits := w.group.Limits()
	if limits.Memory > 0 && highest+largestCharge > limits.Memory+limits.Extra {
		count++
	}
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
	news, fresh := w.log.read(), max(kills-w.kills, 0)
	news.foreign = news.foreign || w.news.foreign
	news.victims = append(w.news.victims, news.victims...)
	switch {
	case fresh == 0 && w.killed && news.unplaced:
		k.Outside = 1
	case news.foreign || news.unplaced || w.news.unplaced || now.Sub(w.shortAt) >= killLag:
		k.Outside = fresh
	default:
		k.Own = fresh
	}
	if k.Own > 0 {
		w.group.noteJudged(kills)
	}
	if fresh > 0 {
		k.Names, news = news.victims, oomNews{}
	}
	w.kills, w.killed, w.news = w.kills+fresh, k.Own > 0, news
	return k, nil
}

// Close ends the watch.
func (w *OOMWatch) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, fd := range []*int{&w.notices, &w.above, &w.log.fd} {
		if *fd >= 0 {
			unix.Close(*fd)
			*fd = -1
		}
	}
}
