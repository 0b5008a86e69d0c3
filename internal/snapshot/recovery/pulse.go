package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// To a store, snapshots of all its machines look like a power cut. Only one who has seen it further on can tell them apart.
// So the leading controller keeps raising a number in the store, its pulse, and remembers the last that was confirmed.
// In case its own memory goes back too, it leaves a receipt with each worker.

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
	// Recovery names the store's last at that time.
	Recovery string `json:"recovery,omitempty"`
	// Gaps are long steps that the pulse has taken since that. It has never had a value inside one.
	Gaps []Gap `json:"gaps,omitempty"`
	// Next, if not nil, is after a further gap, which the store may have taken unconfirmed.
	Next *Beat `json:"next,omitempty"`
}

// A Gap is two successive pulses.
type Gap struct{ From, To uint64 }

const (
	// leastGap, in milliseconds, is less than it takes to put snapshots back.
	leastGap = 1000
	keptGaps = 16
)

// withGap returns the gaps after a further step. The shortest gives way, since a busy store makes many short ones.
func withGap(gaps []Gap, step Gap) []Gap {
	if step.To-step.From < leastGap {
		return gaps
	}
	gaps = slices.SortedFunc(slices.Values(gaps), func(a, b Gap) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
	return append(gaps[:min(len(gaps), keptGaps-1)], step)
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
// Before a long step it has note keep a beat in the place of confirmed, since only its gap tells a witness's receipt from an old one.
func Pulse(ctx context.Context, store blob.Store, confirmed Beat, sound func(), note func(Beat) error) (Beat, error) {
	data, unchanged, err := readPulse(ctx, store)
	if err != nil {
		return Beat{}, err
	}
	stored, behind := confirmed.compare(store, data)
	if behind {
		return Beat{}, askToClose(ctx, store, unchanged)
	}
	sound()
	if next := confirmed.Next; next != nil && next.Count == stored && next.Store == store.ID() {
		confirmed = *next
		if err := note(confirmed); err != nil { // After another step the store would no longer show that it has taken this one.
			return Beat{}, err
		}
	}
	confirmed.Next = nil
	// After a recovery, the clock keeps a deposed leader from beginning the pulse below its successor's.
	next := confirmed
	next.Store, next.Count = store.ID(), max(stored+1, confirmed.Count+1, uint64(time.Now().UnixMilli()))
	if stored != confirmed.Count || next.Count-stored >= leastGap {
		if next.Recovery, err = lastOf(ctx, store); err != nil {
			return Beat{}, err
		}
	}
	if next.Recovery != confirmed.Recovery || next.Store != confirmed.Store {
		next.Gaps = nil
	}
	if next.Gaps = withGap(next.Gaps, Gap{stored, next.Count}); string(data) == Recovered {
		next.Gaps = nil
	} else if next.Count-stored >= leastGap {
		confirmed.Next = &next
		if err := note(confirmed); err != nil {
			return Beat{}, err
		}
	}
	_, err = store.Put(ctx, PulseKey, strconv.AppendUint(nil, next.Count, 10), unchanged)
	return next, err
}

// readPulse returns the pulse, and the condition for a swap of it.
func readPulse(ctx context.Context, store blob.Store) (data []byte, unchanged blob.Condition, _ error) {
	data, etag, err := store.Get(ctx, PulseKey)
	if errors.Is(err, blob.ErrNotFound) {
		err = nil
	} else if string(data) == WentBack {
		err = ErrWentBack
	}
	return data, blob.Condition{Absent: etag == "", ETag: etag}, err
}

func askToClose(ctx context.Context, store blob.Store, unchanged blob.Condition) error {
	if _, err := store.Put(ctx, PulseKey, []byte(WentBack), unchanged); err != nil {
		return err
	}
	return ErrWentBack
}
