package memory

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// The kernel takes pages under MADV_FREE when an actor reaches its limit, but their restored copies are ordinary
// ones. So a cut first has the kernel take them, as it may at any time, and its pause makes sure that few are left.
const (
	// A cut may hold leastFreed of them, which the kernel's count can be out by. It may
	// hold one part in freedShare of the private memory if the limit leaves ample room for that.
	leastFreed, freedShare = countLag, 16
	// Fewer than half of that are dropped for only one part in dropShare of the time.
	dropShare = 50
	// What it takes one goroutine to look through memory, and to drop it.
	lookPerGiB, dropPerGiB = 250 * time.Millisecond, 500 * time.Millisecond
)

// A dropper remembers the last time that freed pages were dropped.
type dropper struct {
	next time.Time
	// The kernel drops no page on request that forks share. Stuck is whatever else it went on counting after a drop in a pause.
	shared, stuck int64
}

// droppable returns how many freed bytes a drop should take, and how many a cut may hold.
func (d *dropper) droppable(now cgroup.Resident) (freed, most int64) {
	d.shared, d.stuck = min(d.shared, now.Freed), min(d.stuck, now.Freed)
	if most = now.Private / freedShare; now.Limit > 0 {
		most = min(most, (now.Limit-now.Private-now.Shared)/4)
	}
	return now.Freed - d.shared - d.stuck, max(most, leastFreed)
}

// dropFreedAhead drops the freed pages of a running actor, if they are many.
func (t *Tracker) dropFreedAhead(now cgroup.Resident) {
	d, began := &t.freed, time.Now()
	freed, most := d.droppable(now)
	// Pages stop being shared, so even those are looked at now and then.
	if freed >= most/2 || now.Freed >= most/4 && began.After(d.next) {
		d.shared = dropFreed(t.cgroup)
		d.next = began.Add(dropShare * time.Since(began))
	}
}

// dropFreed drops what the actor has freed since, or gives the pause up.
func (c *Pending) dropFreed() error {
	t := c.tracker
	now, err := t.cgroup.Resident()
	if err != nil {
		return fmt.Errorf("count freed pages: %w", err)
	}
	c.has = now
	d := &t.freed
	freed, most := d.droppable(now)
	if freed < most {
		return nil
	}
	c.dropped = (perGiB(lookPerGiB, now.Private) + perGiB(dropPerGiB, freed)) / time.Duration(copiers())
	if err := t.checkPause(c.dropped); err != nil {
		return fmt.Errorf("%d MiB were freed too recently to be dropped ahead: %w", freed>>20, err)
	}
	d.shared = dropFreed(t.cgroup)
	now, err = t.cgroup.Resident()
	d.stuck = max(0, now.Freed-d.shared)
	return err
}

var pageFlags = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/kpageflags") })

// dropFreed drops the freed pages of a group's processes, and returns the bytes of those that stay because they are shared.
func dropFreed(group *cgroup.Group) int64 {
	flags, err := pageFlags()
	if err != nil {
		return 0
	}
	var mu sync.Mutex
	shared := map[uint64]bool{}
	pids, _ := group.Procs() // A group that cannot be read is ending.
	for _, pid := range pids {
		_ = dropFreedIn(pid, flags, func(frames []uint64) { // It may have ended.
			mu.Lock()
			defer mu.Unlock()
			for _, frame := range frames {
				shared[frame] = true
			}
		})
	}
	return int64(len(shared)) * page.Size
}

func dropFreedIn(pid pidns.HostPID, flags *os.File, stay func(frames []uint64)) error {
	pidfd, err := unix.PidfdOpen(int(pid), 0)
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
	all := slices.Collect(present.Batches(4 << 20))
	return parallel.All(len(all), func(i int) error {
		for _, r := range all[i] {
			own, shared, err := findFreed(r, pagemap, flags)
			if err != nil {
				return err
			}
			// A page that has been written since stays, or at worst goes to swap.
			for _, run := range own {
				adviseOn(pidfd, run, unix.MADV_PAGEOUT)
			}
			stay(shared)
		}
		return nil
	})
}

// findFreed finds the pages of r that are anonymous and yet would not go to swap. It returns
// those that only this process has, and the frames of the others.
func findFreed(r page.Range, pagemap, flags *os.File) (own page.Ranges, shared []uint64, err error) {
	const anonymous, swapBacked = 1 << 12, 1 << 14
	count := r.Len() / page.Size
	entries, states := make([]byte, count*entrySize), make([]byte, count*entrySize)
	if _, err := pagemap.ReadAt(entries, int64(r.Start/page.Size*entrySize)); err != nil {
		return nil, nil, err
	}
	entry := func(i uint64) uint64 { return binary.NativeEndian.Uint64(entries[i*entrySize:]) }
	frame := func(i uint64) uint64 {
		if entry(i)&(entryPresent|entryFile) == entryPresent {
			return entry(i) & entryFrame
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
		if _, err := flags.ReadAt(states[i*entrySize:end*entrySize], int64(frame(i)*entrySize)); err != nil {
			return nil, nil, err
		}
	}
	for i := range count {
		switch {
		case binary.NativeEndian.Uint64(states[i*entrySize:])&(anonymous|swapBacked) != anonymous:
		case entry(i)&entryExclusive != 0:
			own = own.Append(page.Range{Start: r.Start + i*page.Size, End: r.Start + (i+1)*page.Size})
		default:
			shared = append(shared, frame(i))
		}
	}
	return own, shared, nil
}
