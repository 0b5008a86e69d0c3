package volume

import (
	"context"
	"errors"

	"github.com/stet-run/stet/internal/base/page"
)

// Resave has the next cut hold every block that the host has, changed or not. A cut that is open must not be committed.
// With discards it must also hold which blocks are zeros, as a cut must that lies directly on an image.
func (v *Volume) Resave(ctx context.Context, discards bool) error {
	answer, err := v.request(ctx, requestStatus)
	if err != nil {
		return err
	}
	if !answer.Resaves || discards && !answer.ResavesDiscards {
		return errors.New("its volume was started by an earlier release, and cannot be saved again in full")
	}
	v.saved.counted.Store(nil)
	_, err = v.request(ctx, requestResave)
	return err
}

// ResavesAll reports whether Resave works with discards, as it does not with a block server of version 4.
func (v *Volume) ResavesAll() bool { return v.resavesAll }

// ResaveUnlinked has the next cut hold [UnlinkedSpace], changed or not.
func (v *Volume) ResaveUnlinked() { v.unlinked.commit(nil) }

// resave counts all local blocks as written, and those that are neither local nor in the base as discarded.
func (d *disk) resave() {
	d.changing.Lock()
	defer d.changing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.local.ranges() {
		d.since.written.add(r)
	}
	for _, r := range (page.Ranges{{End: d.size}}).Subtract(d.local.ranges()).Subtract(d.remote.ranges()) {
		d.since.discarded.add(r)
	}
}
