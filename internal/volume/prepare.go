package volume

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// quickFlush is a flush short enough that the next will fit into a pause.
	quickFlush = 4 * time.Millisecond
	maxFlushes = 12
	tightDirty = 8 << 20
)

// Prepare makes the next cut quick, while the actor runs. It discards freed blocks
// and flushes until little is left. An actor that writes faster than that is slowed
// until release, which the caller runs after the cut.
func (v *Volume) Prepare(ctx context.Context) (release func(), err error) {
	if err := v.trim(ctx); err != nil {
		return nil, err
	}
	limited := false
	release = sync.OnceFunc(func() {
		if limited {
			_ = v.limitDirty(0) // fails only if the device is gone
		}
	})
	last := time.Duration(1 << 62)
	for range maxFlushes {
		start := time.Now()
		if err := v.flush(ctx); err != nil {
			release()
			return nil, err
		}
		took := time.Since(start)
		if took < quickFlush || limited && took > last/4*3 {
			break
		}
		if !limited && took > last/4*3 {
			limited = true
			if err := v.limitDirty(tightDirty); err != nil {
				release()
				return nil, err
			}
		}
		last = took
	}
	return release, nil
}

// trim tells the server which blocks are free, so that they are not saved.
func (v *Volume) trim(ctx context.Context) error {
	return v.await(ctx, v.syncing, func() error {
		return os.NewSyscallError("trim volume", withFD(v.root, func(fd int) error {
			var st unix.Statfs_t
			if err := unix.Fstatfs(fd, &st); err != nil {
				return err
			}
			// A run cannot be allocated while it is being discarded. If that were all
			// the free space, the actor would be told that the disk is full.
			if int64(st.Bavail)*st.Bsize < 2*groupSize(v.state.Size) {
				return nil
			}
			return fitrim(fd, minFree)
		}))
	})
}

// limitDirty makes writers wait while the device has n dirty bytes. Zero lifts the limit.
func (v *Volume) limitDirty(n int) error {
	set := func(name string, value int) error {
		return os.WriteFile(fmt.Sprintf("/sys/block/loop%d/bdi/%s", v.state.Loop, name), []byte(strconv.Itoa(value)), 0)
	}
	if n == 0 {
		return errors.Join(set("strict_limit", 0), set("max_ratio", 100))
	}
	return errors.Join(set("max_bytes", n), set("strict_limit", 1))
}
