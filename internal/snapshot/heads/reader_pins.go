package heads

import (
	"context"
	"slices"

	"github.com/stet-run/stet/internal/base/wallclock"
)

// PinForReader keeps a generation (0 for the newest) as for a fork named reader, and returns it. As no such head is ever written,
// collection takes the pin for abandoned unless [Table.RenewPin] is called in time.
func (t *Table) PinForReader(ctx context.Context, id string, generation uint64, reader string) (h Head, k Kept, err error) {
	h, err = t.Update(ctx, id, func(h *Head, _ bool) (err error) {
		if h.HasPin(reader) && h.State != Removed {
			return ErrDone
		}
		k, err = h.restorable(generation)
		h.Pins, h.aside = append(h.Pins, Pin{Child: reader, Manifest: k.Manifest, At: wallclock.Now()}), true
		return err
	})
	return h, k, err
}

// RenewPin dates a reader's pin anew, if it is still there.
func (t *Table) RenewPin(ctx context.Context, id, reader string) error {
	_, err := t.Update(ctx, id, func(h *Head, _ bool) error {
		i := slices.IndexFunc(h.Pins, func(p Pin) bool { return p.Child == reader })
		if i < 0 {
			return ErrDone
		}
		h.Pins[i].At, h.aside = wallclock.Now(), true
		return nil
	})
	return err
}
