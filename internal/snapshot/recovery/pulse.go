package recovery

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// To a store, snapshots of all its machines look like a power cut. Only one who has seen it further on can tell them apart.
// So the leading controller keeps raising a number in the store, its pulse, and remembers the last that was confirmed.

const (
	// PulseKey holds the pulse in decimal, [WentBack] or [Recovered].
	PulseKey = "control/pulse"
	// WentBack asks Stet's own store to close all its groups for a recovery.
	WentBack = "went back"
	// Recovered has the controllers take the store as it is.
	Recovered = "recovered"
)

// ErrWentBack means that the store lacks a write which it has confirmed, and has not been recovered since.
var ErrWentBack = errors.New("the store has gone back in time: bring back its newest disks, or run 'stet node recover'")

// A Beat is a pulse that a store has confirmed.
type Beat struct {
	Store string `json:"store"`
	Count uint64 `json:"count"`
}

func (b Beat) compare(store blob.Store, pulse []byte) (stored uint64, behind bool) {
	stored, _ = strconv.ParseUint(string(pulse), 10, 64) // A snapshot from before version 6 has none.
	return stored, stored < b.Count && b.Store == store.ID() && string(pulse) != Recovered
}

// Check returns [ErrWentBack] if the store is behind the beat. It changes nothing.
func (b Beat) Check(ctx context.Context, store blob.Store) error {
	data, _, err := store.Get(ctx, PulseKey)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	if _, behind := b.compare(store, data); behind {
		return ErrWentBack
	}
	return nil
}

// Pulse raises the store's pulse past the last that it has confirmed, and returns the new one. It calls sound once it knows
// that the store is not behind. Otherwise it asks the store to close, and returns [ErrWentBack].
func Pulse(ctx context.Context, store blob.Store, confirmed Beat, sound func()) (Beat, error) {
	data, etag, err := store.Get(ctx, PulseKey)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return Beat{}, err
	}
	if string(data) == WentBack {
		return Beat{}, ErrWentBack
	}
	unchanged := blob.Condition{Absent: etag == "", ETag: etag}
	stored, behind := confirmed.compare(store, data)
	if behind {
		if _, err := store.Put(ctx, PulseKey, []byte(WentBack), unchanged); err != nil {
			return Beat{}, err
		}
		return Beat{}, ErrWentBack
	}
	sound()
	// After a recovery, the clock keeps a deposed leader from beginning the pulse below its successor's.
	next := max(stored+1, confirmed.Count+1, uint64(time.Now().UnixMilli()))
	_, err = store.Put(ctx, PulseKey, strconv.AppendUint(nil, next, 10), unchanged)
	return Beat{store.ID(), next}, err
}
