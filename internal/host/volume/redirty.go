package volume

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/timers"
)

// Writeback can clean a page of a mapped file while a direct read is on its way into it. The kernel dirties that page
// again, but after the read has returned, from one work item for the whole machine. See journal/writes-without-a-fault.md.

// everyQueue is a file whose reading runs a work item on each processor, behind those that are queued there.
const everyQueue = "/proc/sys/vm/stat_refresh"

// lookAgain is the rest between two looks at what the kernel has yet to do.
const lookAgain = 200 * time.Microsecond

// CountReadsBy gives the volume a number for its user's reads from any disk, such as of the host's files. That must
// change with each read, and may report that it is not known. Call it before the first cut.
func (v *Volume) CountReadsBy(count func() (n uint64, known bool)) { v.reads.byUser = count }

// reads is what had been read when the kernel was last seen to have nothing to dirty.
type reads struct {
	device atomic.Int64
	byUser func() (uint64, bool)
	// paused is from the last pause, and settled from the last whose cut was committed. In any other a sleeping
	// thread may have woken, and had a read under way.
	paused, settled begunReads
}

// begunReads has results of byUser and of directReadStamp.
type begunReads struct{ user, direct atomic.Uint64 }

func (b *begunReads) set(to *begunReads) {
	b.user.Store(to.user.Load())
	b.direct.Store(to.direct.Load())
}

// noneDirect reports whether all reads since then have gone through the page cache.
func (r *reads) noneDirect(stamp uint64) bool { return stamp != 0 && stamp == r.settled.direct.Load() }

// awaitRedirtying returns once the pages of the reads that the device has ended are dirty. It has
// to wait only if the device has served a read since the last wait, and taken a write since the last commit.
func (v *Volume) awaitRedirtying(ctx context.Context) error {
	if v.reads.noneDirect(directReadStamp()) {
		return v.Err()
	}
	return v.awaitKernel(ctx, false)
}

// awaitAllRedirtying is awaitRedirtying for a user that is stopped, and covers all of its reads.
func (v *Volume) awaitAllRedirtying(ctx context.Context) error {
	if v.reads.paused.set(&v.reads.settled); v.unchanged() {
		return nil
	}
	stamp := directReadStamp()
	if v.reads.noneDirect(stamp) {
		return v.Err()
	}
	err := v.awaitReads(ctx)
	if err == nil {
		v.reads.paused.direct.Store(stamp)
	}
	return err
}

// awaitReads is the wait of awaitAllRedirtying, for a volume that has changed.
func (v *Volume) awaitReads(ctx context.Context) error {
	// A direct read can return to its caller before the device has counted it.
	for v.Err() == nil {
		if reads, _ := v.inFlight(); reads == 0 {
			break
		}
		if err := timers.Sleep(ctx, lookAgain); err != nil {
			return err
		}
	}
	if v.reads.byUser == nil {
		return v.awaitKernel(ctx, false)
	}
	var n uint64
	var known bool
	if err := within(ctx, func() error { n, known = v.reads.byUser(); return nil }); err != nil {
		return err
	}
	err := v.awaitKernel(ctx, !known || n != v.reads.settled.user.Load())
	if err == nil {
		v.reads.paused.user.Store(n)
	}
	return err
}

func (v *Volume) awaitKernel(ctx context.Context, anyway bool) error {
	if v.unchanged() {
		return nil
	}
	stat, err := v.deviceStat()
	if err != nil || stat.reads == v.reads.device.Load() && !anyway {
		return cmp.Or(v.Err(), err)
	}
	// The device counts a read after that has queued the item. Another disk's read may be about to, in an interrupt.
	if anyway || !workItemRests() {
		if err := outlastWorkItem(ctx); err != nil {
			return err
		}
	}
	v.reads.device.Store(stat.reads)
	return nil
}

// outlastWorkItem returns once the work item has dealt with all reads that have returned.
func outlastWorkItem(ctx context.Context) error {
	stamp := queuingStamp()
	// After this the work item has begun, if it had anything to do.
	if err := passQueues(ctx); err != nil || workItemRests() {
		return err
	}
	if err := awaitWorkItem(ctx); err != nil {
		return fmt.Errorf("wait for the kernel to finish the host's direct reads: %w", err)
	}
	queuings.settled.Store(stamp)
	return nil
}

func passQueues(ctx context.Context) error {
	return within(ctx, func() error {
		_, err := os.ReadFile(everyQueue)
		return err
	})
}

// within makes a call that cannot be interrupted, and stops waiting for it when ctx ends.
func within(ctx context.Context, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitWorkItem returns once a run of the work item that had begun has ended.
func awaitWorkItem(ctx context.Context) error {
	threads, err := kernelThreads()
	if errors.Is(err, errNoKernelThreads) {
		return awaitNoPins(ctx)
	}
	for ; err == nil; err = timers.Sleep(ctx, lookAgain) {
		if threads = slices.DeleteFunc(threads, func(pid string) bool { return !mayRedirty(pid) }); len(threads) == 0 {
			break
		}
	}
	return err
}

var errNoKernelThreads = errors.New("the kernel's threads are not to be seen")

// kernelThreads returns their pids. The kernel's list can skip one when an earlier one ends, so it is read until two agree.
func kernelThreads() ([]string, error) {
	if name, _ := os.ReadFile("/proc/2/comm"); string(name) != "kthreadd\n" {
		return nil, errNoKernelThreads
	}
	var last []byte
	for {
		list, err := os.ReadFile("/proc/2/task/2/children")
		if errors.Is(err, os.ErrNotExist) {
			return nil, errNoKernelThreads
		}
		if err != nil || last != nil && bytes.HasPrefix(list, last) {
			return strings.Fields(string(list)), err
		}
		last = list
	}
}

// mayRedirty reports whether a kernel thread is at work for the queue "events", unless it is known to sleep in another item.
func mayRedirty(pid string) bool {
	// There are hundreds, so this spares each the calls of an [os.File].
	fd, err := unix.Open("/proc/"+pid+"/comm", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	var name [64]byte
	var n int
	if err == nil {
		n, err = unix.Read(fd, name[:])
		unix.Close(fd)
	}
	if err != nil {
		return !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ESRCH)
	}
	if !bytes.HasSuffix(name[:n], []byte("+events\n")) {
		return false
	}
	stack, _ := os.ReadFile("/proc/" + pid + "/stack")
	wchan, _ := os.ReadFile("/proc/" + pid + "/wchan")
	return !sleepsElsewhere(string(stack), string(wchan))
}

// sleepsElsewhere judges a thread by its stack, and by the function that it slept in afterwards. One that waits for
// a processor has a stack too, and may be about to enter the work item. The stack of one that runs says nothing.
func sleepsElsewhere(stack, wchan string) bool {
	return strings.Contains(stack, " worker_thread+") && strings.Contains(stack, " "+wchan+"+") && !strings.Contains(stack, " bio_dirty_fn")
}

// awaitNoPins returns once the machine has no page pinned, as those of the work item are. It is
// for a process that cannot see the kernel's threads, and may take long.
func awaitNoPins(ctx context.Context) error {
	count := func(stat, name string) string {
		_, rest, _ := strings.Cut(stat, name)
		n, _, _ := strings.Cut(rest, "\n")
		return n
	}
	for last := ""; ; {
		stat, err := os.ReadFile("/proc/vmstat")
		if err != nil {
			return err
		}
		pinned, released := count(string(stat), "nr_foll_pin_acquired"), count(string(stat), "nr_foll_pin_released")
		if pinned == released && pinned == last {
			return nil
		}
		last = pinned
		if err := cmp.Or(timers.Sleep(ctx, lookAgain), passQueues(ctx)); err != nil { // That also adds up each processor's counts.
			return err
		}
	}
}
