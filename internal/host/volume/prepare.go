package volume

import (
	"cmp"
	"context"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/timers"
)

// A flush this short or this small means that the next will fit into a pause.
const (
	quickFlush = 4 * time.Millisecond
	smallFlush = 256 << 10
)

// flushEvery is the rest between the flushes that follow Prepare.
const flushEvery = 10 * time.Millisecond

// Prepare is PrepareSlowing for a caller that cannot slow the actor.
func (v *Volume) Prepare(ctx context.Context) (release func(), err error) {
	return v.PrepareSlowing(ctx, func() {})
}

// PrepareSlowing makes the next cut quick, while the actor runs. It discards freed blocks
// and flushes until little is left, and keeps it so until that cut. An actor that writes
// about as fast as that is slowed until release, which the caller runs after the cut.
// The kernel holds up only writes of data. For changes to inodes and directories it calls slow, which must last until then too.
func (v *Volume) PrepareSlowing(ctx context.Context, slow func()) (release func(), err error) {
	if err := v.trimIfWorthIt(ctx); err != nil {
		return nil, err
	}
	early, stopWaiting := context.WithTimeout(ctx, time.Second)
	_ = v.awaitRedirtying(early) // so that the pause seldom has to. That reports any failure.
	stopWaiting()
	outrun, dirty, err := v.catchUp(ctx)
	lift := func() {}
	if outrun {
		lift = func() { _ = v.limitDirty(0) } // fails only if the device is gone
		dirty, err = v.squeeze(ctx, dirty)
	}
	if outrun && err == nil && dirty > tightLimit*3/2 {
		slow()
		_, _, err = v.catchUp(ctx)
	}
	if err != nil {
		lift()
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	flusher := time.AfterFunc(flushEvery, func() {
		// The cut may be seconds away. It reports any failure.
		for v.flush(ctx) == nil && timers.Sleep(ctx, flushEvery) == nil {
			continue
		}
	})
	stop := context.CancelFunc(func() { flusher.Stop(); cancel() })
	v.stopFlushing.Store(&stop)
	return sync.OnceFunc(func() { stop(); lift() }), nil
}

// trimmed is how things stood at the last trim. Only Prepare uses it.
type trimmed struct {
	at      time.Time
	written int64
	// leastFree is the least free space that has been seen since.
	leastFree int64
}

// trimIfWorthIt trims at once if much may have been freed, and otherwise now and then while there are changes.
func (v *Volume) trimIfWorthIt(ctx context.Context) error {
	const much, every = 1 << 20, 30 * time.Second
	t := &v.trimmed
	usage, err := v.Usage()
	written, statErr := v.written()
	if err := cmp.Or(err, statErr); err != nil {
		return cmp.Or(v.Err(), err)
	}
	if t.leastFree == 0 || usage.Unused < t.leastFree {
		t.leastFree = usage.Unused
	}
	if usage.Unused-t.leastFree < much && written-v.atCut.Load() < much && (written == t.written || time.Since(t.at) < every) {
		return nil
	}
	err = v.trim(ctx)
	written, _ = v.written()
	*t = trimmed{time.Now(), written, usage.Unused}
	return err
}

// catchUp flushes until little is left, or until the actor outruns that with so many dirty bytes.
func (v *Volume) catchUp(ctx context.Context) (outrun bool, dirty int64, err error) {
	for last := int64(math.MaxInt64); ; last = dirty {
		began := time.Now()
		if dirty, err = v.countedFlush(ctx); err != nil || dirty <= smallFlush || time.Since(began) < quickFlush {
			return false, dirty, err
		}
		if dirty > last/3*2 {
			return true, dirty, nil
		}
	}
}

// countedFlush flushes, and returns how many bytes that wrote.
func (v *Volume) countedFlush(ctx context.Context) (int64, error) {
	before, err := v.written()
	if err != nil {
		return 0, err
	}
	if err := v.flush(ctx); err != nil {
		return 0, err
	}
	after, err := v.written()
	return after - before, err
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
			if int64(st.Bfree)*st.Bsize < 2*groupSize(v.state.Size) {
				return nil
			}
			return fitrim(fd, minFree)
		}))
	})
}
