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
	done := make(chan error, 1)
	go func() {
		_, err := os.ReadFile(everyQueue)
		done <- err
	}()
	select {
	case err = <-done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil {
		v.redirtied.Store(stat.reads)
	}
	return true, err
}

// flushStopped is flush for a volume that nothing is changing, and misses nothing.
func (v *Volume) flushStopped(ctx context.Context) error {
	if err := v.flush(ctx); err != nil {
		return err
	}
	waited, err := v.awaitRedirtying(ctx)
	if err != nil || !waited {
		return err
	}
	return v.flush(ctx)
}
