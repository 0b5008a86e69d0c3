package volume

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A Cut is the volume's content at one instant. Goroutines may share it.
type Cut struct {
	volume *Volume

	mu     sync.RWMutex // held shared while blocks are read
	closed bool
}

// Cut is CutContext with no limit on its time.
func (v *Volume) Cut() (*Cut, error) { return v.CutContext(context.Background()) }

// CutContext flushes the file system and marks the instant. Nothing may change the
// volume until it returns. The flush may have to wait for the base, so give ctx the
// pause's deadline: the volume is unharmed when that passes, and the cut can be tried again.
func (v *Volume) CutContext(ctx context.Context) (*Cut, error) {
	if v.cutOpen.Load() {
		return nil, errCutOpen
	}
	if stop := v.stopFlushing.Load(); stop != nil {
		(*stop)()
	}
	if err := v.flush(ctx); err != nil {
		return nil, err
	}
	if _, err := v.request(ctx, requestMark); err != nil {
		return nil, err // if the mark still lands, the next one takes its place
	}
	v.cutOpen.Store(true)
	return &Cut{volume: v}, nil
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
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		return page.Change{}, errNoCut
	}
	v := c.volume
	reply, err := v.request(context.Background(), requestLayout)
	if err != nil {
		return page.Change{}, err
	}
	if err := ext4Errors(v.state.Loop); err != nil {
		return page.Change{}, v.fail(err)
	}
	if written, err := v.written(); err == nil {
		v.atCut.Store(written)
	}
	l := reply.Layout
	return withZeros(page.Change{Space: Space, Written: l.Written, Discarded: l.Discarded, Data: cutData{c, l}}, l.Zeroed), nil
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
	err := d.layout.readCut(v.blocks, uint64(v.state.Size), p, uint64(off))
	if err != nil && !errors.Is(err, errOutsideCut) {
		err = v.fail(err)
	}
	if err = cmp.Or(err, v.Err()); err != nil {
		return 0, err
	}
	return len(p), nil
}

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
	r := requestAbandon
	if committed {
		r = requestCommit
	}
	_, err := c.volume.request(context.Background(), r)
	return err
}
