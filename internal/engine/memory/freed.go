package memory

import (
	"encoding/binary"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// The kernel takes pages under MADV_FREE when an actor reaches its limit, but their restored copies are ordinary
// ones. So when there are many, a cut first has the kernel take them, as it may at any time.
const (
	// leastFreed and one part in freedShare of the private memory are left alone.
	leastFreed, freedShare = 16 << 20, 16
	// dropShare bounds the time that this takes, to one part in so many.
	dropShare = 50
)

// A dropper remembers the last time that freed pages were dropped.
type dropper struct {
	next time.Time
	// left is how many bytes stayed, as those do that forks share.
	left int64
}

// dropFreed can fail only to save memory.
func (t *Tracker) dropFreed(now cgroup.Resident) {
	d, began := &t.freed, time.Now()
	d.left = min(d.left, now.Freed)
	if now.Freed-d.left < max(leastFreed, now.Private/freedShare) || began.Before(d.next) && !t.Leaving {
		return
	}
	flags, err := os.Open("/proc/kpageflags")
	if err != nil {
		return
	}
	defer flags.Close()
	pids, _ := t.cgroup.Procs()
	for _, pid := range pids {
		_ = dropFreedIn(pid, flags) // It may have ended.
	}
	after, _ := t.cgroup.Resident()
	d.next, d.left = began.Add(dropShare*time.Since(began)), after.Freed
}

func dropFreedIn(pid int, flags *os.File) error {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer unix.Close(pidfd)
	pagemap, err := os.Open(pidDir(pid) + "/pagemap")
	if err != nil {
		return err
	}
	defer pagemap.Close()
	present, err := matches(int(pagemap.Fd()), everywhere, query{all: isPresent, report: isPresent})
	if err != nil {
		return err
	}
	for batch := range batches(present, 4<<20) {
		for _, r := range batch {
			freed, err := findFreed(r, pagemap, flags)
			if err != nil {
				return err
			}
			// A page that has been written since stays, or at worst goes to swap.
			for _, run := range freed {
				pageOut(pidfd, run)
			}
		}
	}
	return nil
}

// findFreed returns the pages of r that are anonymous and yet would not go to swap.
func findFreed(r page.Range, pagemap, flags *os.File) (freed page.Ranges, err error) {
	const (
		word                  = 8
		frameBits, ownPresent = 1<<55 - 1, 1<<63 | 1<<56
		anonymous, swapBacked = 1 << 12, 1 << 14
	)
	count := r.Len() / page.Size
	entries, states := make([]byte, count*word), make([]byte, count*word)
	if _, err := pagemap.ReadAt(entries, int64(r.Start/page.Size*word)); err != nil {
		return nil, err
	}
	frame := func(i uint64) uint64 {
		if entry := binary.NativeEndian.Uint64(entries[i*word:]); entry&ownPresent == ownPresent {
			return entry & frameBits
		}
		return 0
	}
	for i, end := uint64(0), uint64(0); i < count; i = end {
		for end = i + 1; end < count && frame(i) != 0 && frame(end) == frame(i)+end-i; {
			end++
		}
		if frame(i) == 0 {
			continue
		}
		if _, err := flags.ReadAt(states[i*word:end*word], int64(frame(i)*word)); err != nil {
			return nil, err
		}
	}
	for i := range count {
		if binary.NativeEndian.Uint64(states[i*word:])&(anonymous|swapBacked) == anonymous {
			freed = freed.Append(page.Range{Start: r.Start + i*page.Size, End: r.Start + (i+1)*page.Size})
		}
	}
	return freed, nil
}
