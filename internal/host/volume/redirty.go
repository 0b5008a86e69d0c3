package volume

import (
	"cmp"
	"context"
	"os"
)

// Writeback can clean a page of a mapped file while a direct read is on its way into it. The kernel dirties
// that page again, but from a work queue and after the read has returned. See journal/writes-without-a-fault.md.

// everyQueue is a file whose reading runs a work item on each processor, behind those that are queued there.
const everyQueue = "/proc/sys/vm/stat_refresh"

// awaitRedirtying returns once the pages of the reads so far are dirty, and reports whether it had to wait.
// It has to only if the device has served a read since the last wait, and taken a write since the last commit.
func (v *Volume) awaitRedirtying(ctx context.Context) (waited bool, err error) {
	if v.unchanged() {
		return false, nil
	}
	stat, err := v.deviceStat()
	if err != nil || stat.reads == v.redirtied.Load() {
		return false, cmp.Or(v.Err(), err)
	}
	if err = passQueues(ctx); err == nil {
		v.redirtied.Store(stat.reads)
	}
	return true, err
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

// flushStopped is flush for a volume that nothing is changing. It also waits for the pages that are dirtied late.
func (v *Volume) flushStopped(ctx context.Context) error {
	if err := v.flush(ctx); err != nil {
		return err
	}
	waited, err := v.awaitRedirtying(ctx)
	if err != nil || !waited {
		return err
	}
	// The wait passes a work item that sleeps on a page's lock, as behind a flush. So go on until a flush finds nothing twice.
	const mostFlushes = 6 // The file system also writes by itself.
	for quiet, flushes := 0, 1; ; flushes++ {
		before, beforeErr := v.written()
		err := cmp.Or(beforeErr, v.flush(ctx))
		after, afterErr := v.written()
		if quiet++; after != before {
			quiet = 0
		}
		if err = cmp.Or(err, afterErr); err != nil || quiet == 2 || flushes == mostFlushes {
			return err
		}
		if err := passQueues(ctx); err != nil {
			return err
		}
	}
}
