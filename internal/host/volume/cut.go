package volume

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A Cut is the volume's content at one instant. Goroutines may share it.
type Cut struct {
	volume *Volume
	// empty says that it has nothing, and that the server does not know of it.
	empty bool
	// counted is the server's counter before the mark, and layout what the mark brought, if anything.
	counted uint64
	layout  *layout
	// count is the content of [UnlinkedSpace], once that has been asked for.
	count []byte

	mu     sync.RWMutex // held shared while blocks are read
	closed bool
}

// saved is what a volume knows of its last committed cut.
type saved struct {
	// counted is that cut's, if known.
	counted atomic.Pointer[uint64]
	// untold says that the server takes it to be open still. A small cut costs it no second request then.
	untold atomic.Bool
	// history has not been committed.
	history atomic.Pointer[[]byte]
}

// unchanged reports whether the device has had nothing since the last committed cut.
func (v *Volume) unchanged() bool {
	n, known := v.changes.load()
	last := v.saved.counted.Load()
	return known && last != nil && *last == n
}

// Cut is CutContext with no limit on its time.
func (v *Volume) Cut() (*Cut, error) { return v.CutContext(context.Background()) }

// CutContext flushes the file system and marks an instant at which the device had all of it. The volume's user must be
// stopped. The kernel may still be changing it, as when it frees a deleted file, and the flush may have to wait for the base.
// So give ctx the pause's deadline: the volume is unharmed when that passes, and the cut can be tried again.
func (v *Volume) CutContext(ctx context.Context) (*Cut, error) {
	if v.cutOpen.Load() {
		return nil, errCutOpen
	}
	if stop := v.stopFlushing.Load(); stop != nil {
		(*stop)()
	}
	if err := v.takeTurn(ctx, v.holding); err != nil {
		return nil, err
	}
	defer func() { <-v.holding }()
	if err := v.flushStopped(ctx); err != nil {
		return nil, err
	}
	// A flush takes blocks that belong together at different moments. They are of one instant if the next finds nothing.
	for {
		c, err := v.mark(ctx)
		if err != nil {
			return nil, err // if the mark still lands, the next one takes its place
		}
		if !c.empty {
			if err := v.flush(ctx); err != nil {
				return nil, err
			}
			if written, err := v.written(); err != nil {
				return nil, err
			} else if uint64(written) != c.counted {
				continue
			}
		}
		v.cutOpen.Store(true)
		return c, nil
	}
}

// flushStopped flushes, and waits for pages that the kernel has yet to dirty. If the volume has changed, another flush must follow.
func (v *Volume) flushStopped(ctx context.Context) error {
	if v.unchanged() { // The flush comes first, so that a write which was under way counts as a change.
		if err := v.flush(ctx); err != nil {
			return err
		}
		return v.awaitAllRedirtying(ctx)
	}
	flushed := make(chan error, 1)
	go func() { flushed <- v.flush(ctx) }()
	return cmp.Or(v.awaitAllRedirtying(ctx), <-flushed)
}

// Unchanged flushes, and reports whether the last committed cut still holds all of the volume.
func (v *Volume) Unchanged(ctx context.Context) bool {
	return v.unchanged() && v.flush(ctx) == nil && v.unchanged()
}

// mark opens a cut of what the device has, in place of any that is open.
func (v *Volume) mark(ctx context.Context) (*Cut, error) {
	c := &Cut{volume: v, empty: v.unchanged(), layout: new(layout)}
	if c.empty {
		return c, nil
	}
	written, err := v.written()
	if err != nil {
		return nil, err
	}
	c.counted = uint64(written)
	r := requestMark
	if v.saved.untold.Swap(false) { // Never twice. If it is lost, this cut holds that one again.
		r = requestCommitAndMark
	}
	answer, err := v.request(ctx, r)
	if err != nil {
		return nil, err
	}
	if c.layout = nil; answer.HasLayout {
		c.layout = &answer.Layout
	}
	return c, nil
}

// Dirty flushes, and estimates the bytes that have changed since the last cut.
func (v *Volume) Dirty(ctx context.Context) (uint64, error) {
	if err := v.flush(ctx); err != nil {
		return 0, err
	}
	written, err := v.written()
	return uint64(max(0, written-v.atCut.Load())), err
}

// flush writes everything that was dirty to the block server.
func (v *Volume) flush(ctx context.Context) error {
	return v.await(ctx, v.syncing, func() error {
		return os.NewSyscallError("flush volume", withFD(v.root, unix.Syncfs))
	})
}

// Change returns everything since the last committed cut. Its Data works until Close.
func (c *Cut) Change() (page.Change, error) {
	change, err := c.change()
	if err == nil {
		err = c.volume.unlinked.update(change.Written, change.Data)
	}
	return change, err
}

func (c *Cut) change() (page.Change, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		return page.Change{}, errNoCut
	}
	v := c.volume
	l := c.layout
	if l == nil {
		answer, err := v.request(context.Background(), requestLayout)
		if err != nil {
			return page.Change{}, err
		}
		l = &answer.Layout
	}
	if err := v.ext4Errors(); err != nil {
		return page.Change{}, v.fail(err)
	}
	if l.History != nil {
		v.saved.history.Store(&l.History)
	}
	if !c.empty && v.changes.isVoided() {
		return page.Change{}, ErrVoided
	}
	if written, err := v.written(); err == nil {
		v.atCut.Store(written)
	}
	return withZeros(page.Change{Space: Space, Written: l.Written, Discarded: l.Discarded, Data: cutData{c, *l}}, l.Zeroed), v.Err()
}

// History returns the change of [HistorySpace]. It follows Change.
func (c *Cut) History() page.Change {
	change := page.Change{Space: HistorySpace}
	if history := c.volume.saved.history.Load(); history != nil {
		change.Written, change.Data = page.Ranges{span(*history, 0)}, bytes.NewReader(*history)
	}
	return change
}

// cutData reads a cut's blocks straight from the server's file.
type cutData struct {
	cut    *Cut
	layout layout
}

func (d cutData) ReadAt(p []byte, off int64) (int, error) {
	d.cut.mu.RLock()
	defer d.cut.mu.RUnlock()
	if d.cut.closed {
		return 0, errNoCut
	}
	v := d.cut.volume
	err := d.layout.readCut(cutStorage{v.blocks, sharedBlocks{v.shared}, d.layout.Held}, uint64(v.state.Size), p, uint64(off))
	if err != nil && !errors.Is(err, errOutsideCut) {
		err = v.fail(err)
	}
	if err = cmp.Or(err, v.Err()); err != nil {
		return 0, err
	}
	if v.changes.isVoided() { // It follows the read, which is then known to have had the cut's bytes.
		return 0, ErrVoided
	}
	return len(p), nil
}

// Empty reports whether the volume has not changed since the last cut that was closed as committed.
func (c *Cut) Empty() bool { return c.empty }

// Close ends the cut. Unless it was committed, the next cut includes its changes.
// Later calls do nothing.
func (c *Cut) Close(committed bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil
	}
	c.closed = true
	defer c.volume.cutOpen.Store(false)
	v, r := c.volume, requestAbandon
	if committed {
		v.saved.history.Store(nil)
		v.unlinked.commit(c.count)
		v.reads.settled.set(&v.reads.paused)
	}
	if c.empty {
		return v.Err()
	}
	if committed {
		v.saved.counted.Store(&c.counted)
		if r = requestCommit; c.layout != nil {
			v.saved.untold.Store(true)
			return v.Err()
		}
	}
	_, err := v.request(context.Background(), r)
	return err
}
