package recovery

import (
	"context"
	"crypto/hmac"
	"fmt"
	"slices"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// This file lets workers witness the pulse. Their receipts are signed, so that none can have a sound store closed.

const receiptFormat = "%q %d %q "

// Receipt returns a beat without its gaps, signed. It takes the secret of any controller's key to the store.
func (b Beat) Receipt(secret string) string {
	text := fmt.Sprintf(receiptFormat, b.Store, b.Count, b.Recovery)
	return text + pki.ControllersMAC(secret, "pulse "+text)[:32]
}

// ParseReceipt undoes [Beat.Receipt].
func ParseReceipt(receipt, secret string) (b Beat, genuine bool) {
	_, err := fmt.Sscanf(receipt, receiptFormat, &b.Store, &b.Count, &b.Recovery)
	return b, err == nil && hmac.Equal([]byte(receipt), []byte(b.Receipt(secret)))
}

func (b Beat) skipped(seen Beat) bool {
	return slices.ContainsFunc(b.Gaps, func(g Gap) bool { return g.From < seen.Count && seen.Count < g.To })
}

// MayLack reports whether a witness has seen a pulse that has not led to this one.
func (b Beat) MayLack(seen Beat) bool { return seen.Count > b.Count || b.skipped(seen) }

// Heed asks the store to close, and returns [ErrWentBack], if it lacks a pulse that a witness has seen and has not been recovered since.
func (b Beat) Heed(ctx context.Context, store blob.Store, seen Beat) error {
	data, unchanged, err := readPulse(ctx, store) // First, so that a recovery which ends meanwhile fails the swap.
	if err != nil || seen.Store != store.ID() || string(data) == Recovered {
		return err
	}
	last, err := lastOf(ctx, store)
	if err != nil {
		return err
	}
	if _, behind := seen.compare(store, data); behind && seen.Recovery == last || b.skipped(seen) && b.Recovery == last {
		_ = askToClose(ctx, store, unchanged) // The witness comes again.
		return ErrWentBack
	}
	return nil
}
