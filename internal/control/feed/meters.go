package feed

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// An idle actor commits nothing, so its counters would die with its host. Each worker therefore keeps those of all its instances in one object.

// MetersPrefix begins the key of that object, which ends in the worker's name.
const MetersPrefix = "meters/"

const (
	// MeterPeriod is the time between two of its writes.
	MeterPeriod = 10 * time.Second
	// The last reading of a lost instance stays for lostWrites of them, which is an hour, unless mostLost others follow it.
	lostWrites, mostLost = 360, 1024
	maxMetersBytes       = 16 << 20
)

// A Sample is one reading of an instance.
type Sample struct {
	Actor string      `json:"actor"`
	Meter heads.Meter `json:"meter"`
	// Missed counts the writes since the instance was last read.
	Missed int `json:"missed,omitempty"`
	// Committed, unless it is nil, reports whether the instance has ended with a commit, which has all its use.
	Committed func() bool `json:"-"`
}

// KeepMeters stores what read gives of a worker's instances, until ctx ends.
func KeepMeters(ctx context.Context, store blob.Store, node string, read func() []Sample) {
	var kept []Sample
	_ = retry.Do(ctx, time.Second, MeterPeriod, func() (err error) { // It fails only with ctx.
		kept, err = readMeters(ctx, store, node) // The host may be back before the feed has read them.
		return err
	})
	for stored, failed := len(kept), false; timers.Sleep(ctx, MeterPeriod) == nil; {
		if kept = carryOver(kept, read(), !failed); len(kept)+stored == 0 {
			continue
		}
		err := writeMeters(ctx, store, node, kept)
		if err == nil {
			stored = len(kept)
		} else if !failed && ctx.Err() == nil {
			slog.Warn("cannot store what the actors have used", "error", err)
		}
		failed = err != nil
	}
}

// carryOver returns the fresh samples after those old ones whose instances were lost of late.
func carryOver(old, fresh []Sample, age bool) (lost []Sample) {
	epochs := make(map[string]uint64, len(fresh))
	for _, s := range fresh {
		epochs[s.Actor] = s.Meter.Epoch
	}
	for _, s := range old {
		if epochs[s.Actor] == s.Meter.Epoch || s.Missed >= lostWrites || s.Committed != nil && s.Committed() {
			continue
		}
		if s.Committed = nil; age {
			s.Missed++
		}
		lost = append(lost, s)
	}
	return slices.Concat(lost[max(0, len(lost)-mostLost):], fresh)
}

func writeMeters(ctx context.Context, store blob.Store, node string, samples []Sample) error {
	data, err := format.EncodeRecord(samples)
	if err != nil {
		return err
	}
	return blob.Retry(ctx, len(data), func(ctx context.Context) error {
		_, err := store.Put(ctx, MetersPrefix+node, data, blob.Condition{})
		return err
	})
}

// readMeters returns none if the object is missing or damaged.
func readMeters(ctx context.Context, store blob.Store, node string) (samples []Sample, _ error) {
	var data []byte
	err := blob.Retry(ctx, 0, func(ctx context.Context) (err error) {
		data, _, err = store.Get(ctx, MetersPrefix+node)
		return err
	})
	if err == nil {
		err = format.DecodeRecordUpTo(maxMetersBytes, data, &samples)
	}
	if packstore.Lost(err) {
		return nil, nil
	}
	return samples, err
}
