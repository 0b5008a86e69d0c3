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
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// Writeback can clean a page of a mapped file while a direct read is on its way into it. The kernel dirties that page
// again, but after the read has returned, from one work item for the whole machine. See journal/writes-without-a-fault.md.

// everyQueue is a file whose reading runs a work item on each processor, behind those that are queued there.
const everyQueue = "/proc/sys/vm/stat_refresh"

// lookAgain is the rest between two looks at what the kernel has yet to do.
const lookAgain = 200 * time.Microsecond

// awaitRedirtying returns once the pages of the reads that have ended are dirty. It has
// to wait only if the device has served a read since the last wait, and taken a write since the last commit.
func (v *Volume) awaitRedirtying(ctx context.Context) error {
	if v.unchanged() {
		return nil
	}
	stat, err := v.deviceStat()
	if err != nil || stat.reads == v.redirtied.Load() {
		return cmp.Or(v.Err(), err)
	}
	// After this the work item has begun, if it had anything to do.
	if err := passQueues(ctx); err != nil {
		return err
	}
	if err := awaitWorkItem(ctx); err != nil {
		return fmt.Errorf("wait for the kernel to finish the host's direct reads: %w", err)
	}
	v.redirtied.Store(stat.reads)
	return nil
}

// awaitReads returns once the device has no read under way. A direct read can return to its caller before the device has counted it.
func (v *Volume) awaitReads(ctx context.Context) error {
	for !v.unchanged() && v.Err() == nil {
		if reads, _ := v.inFlight(); reads == 0 {
			break
		}
		if err := timers.Sleep(ctx, lookAgain); err != nil {
			return err
		}
	}
	return v.Err()
}

func passQueues(ctx context.Context) error {
	done := make(chan error, 1)
	go func() {
		_, err := os.ReadFile(everyQueue)
		done <- err
	}()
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
	read := func(name string) (string, bool) {
		text, err := os.ReadFile("/proc/" + pid + "/" + name)
		return string(text), err == nil
	}
	name, ok := read("comm")
	if !ok {
		_, err := os.Stat("/proc/" + pid)
		return err == nil
	}
	if !strings.HasSuffix(name, "+events\n") {
		return false
	}
	// The stack of a thread that runs says nothing, and lacks the frame that every item is called from.
	stack, _ := read("stack")
	return !strings.Contains(stack, " worker_thread+") || strings.Contains(stack, " bio_dirty_fn")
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
