package volume

import (
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	// Written blocks go to the host's disk once there are behindBytes of them, a stripe at a time.
	behindBytes, stripeSize = 64 << 20, 2 << 20
	// The host's copy of the blocks is evicted once a volume has been calm for this long.
	evictAfter = 10 * time.Second
	// A volume that has this many reads in that time outgrows its own cache.
	busyReads = 32
	// A server gives memory back only after so much traffic, or when that has ended. It takes most of the time of one that serves a trickle.
	tidyBytes = 4 << 20
)

// A hostCache is a block file that looks after its pages in the host's cache. Goroutines may share it.
//
// Left to the kernel they would be written in bursts, behind which any actor's read waits.
type hostCache struct {
	*blockFile
	// busy has a value once there has been traffic.
	busy chan struct{}

	mu      sync.Mutex
	dirty   map[uint64]struct{} // the stripes that have been written to, by offset
	traffic traffic
}

// traffic is what a block file has served.
type traffic struct{ reads, written int }

func newHostCache(f *blockFile) (*hostCache, error) {
	// The volume's file system reads ahead by itself.
	err := os.NewSyscallError("advise on blocks", unix.Fadvise(int(f.file.Fd()), 0, 0, unix.FADV_RANDOM))
	return &hostCache{blockFile: f, busy: make(chan struct{}, 1), dirty: map[uint64]struct{}{}}, err
}

func (c *hostCache) read(p []byte, off uint64) error {
	c.mu.Lock()
	c.wakeLocked()
	c.traffic.reads++
	c.mu.Unlock()
	return c.blockFile.read(p, off)
}

func (c *hostCache) write(p []byte, off uint64) error {
	err := c.blockFile.write(p, off)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wakeLocked()
	c.traffic.written += len(p)
	for at := off - off%stripeSize; at < off+uint64(len(p)); at += stripeSize {
		c.dirty[at] = struct{}{}
	}
	return err
}

func (c *hostCache) wakeLocked() {
	if c.traffic == (traffic{}) {
		select {
		case c.busy <- struct{}{}:
		default:
		}
	}
}

// tend writes pages back and evicts them, until that fails.
func (c *hostCache) tend() error {
	const tick = 250 * time.Millisecond
	policy := cachePolicy{since: time.Now()}
	untidy := tidyBytes // What it has served since it last gave memory back. Its start counts as that much.
	for {
		var due <-chan time.Time
		if policy.used {
			due = time.After(time.Until(policy.since.Add(evictAfter)))
		}
		select {
		case <-due:
		case <-c.busy:
			if !policy.used {
				policy.since = time.Now()
			}
			time.Sleep(tick)
		}
		c.mu.Lock()
		served := c.traffic
		c.traffic = traffic{}
		c.mu.Unlock()
		untidy += served.written + served.reads*page.Size
		step := policy.next(time.Now(), served)
		if step >= writeBack {
			if err := c.writeBack(); err != nil {
				return err
			}
		}
		if step == evict {
			if err := unix.Fadvise(int(c.file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
				return os.NewSyscallError("evict blocks", err)
			}
		}
		if step == evict && (untidy >= tidyBytes || !policy.used) {
			debug.FreeOSMemory() // a quiet server would keep the buffers of its last burst
			unmapProgram()
			untidy = 0
		}
	}
}

// writeBack never has more than one stripe in the disk's queue.
func (c *hostCache) writeBack() error {
	c.mu.Lock()
	stripes := slices.Sorted(maps.Keys(c.dirty))
	clear(c.dirty)
	c.mu.Unlock()
	for _, at := range stripes {
		const andWait = unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
		if err := unix.SyncFileRange(int(c.file.Fd()), int64(at), stripeSize, andWait); err != nil {
			return os.NewSyscallError("write blocks back", err)
		}
	}
	return nil
}

// A cacheStep includes those before it.
type cacheStep int

const (
	leave cacheStep = iota
	writeBack
	evict
)

// A cachePolicy says when the host's copy of a volume is written and dropped. It does no I/O.
//
// While an actor misses its own cache or writes in bulk, that copy stays for as long as the host
// has no better use for the memory. Otherwise it only duplicates the volume's own cache.
type cachePolicy struct {
	since   time.Time // the last eviction, or the last sign that the volume is busy
	served  traffic   // since then
	dirty   int       // bytes since the last write-back
	written bool      // since the last eviction
	used    bool      // the copy may hold something
}

func (p *cachePolicy) next(now time.Time, served traffic) cacheStep {
	p.served = traffic{p.served.reads + served.reads, p.served.written + served.written}
	if p.served.reads >= busyReads || p.served.written >= behindBytes {
		p.since, p.served = now, traffic{}
	}
	p.dirty, p.written, p.used = p.dirty+served.written, p.written || served.written > 0, p.used || served != traffic{}
	switch {
	case p.dirty >= behindBytes:
		p.dirty = 0
		return writeBack
	case p.used && now.Sub(p.since) >= evictAfter:
		// A cut's upload may yet read what was written, and so bring it back.
		*p = cachePolicy{since: now, used: p.written}
		return evict
	}
	return leave
}
