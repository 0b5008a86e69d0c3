package main

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A tally is what the emulated actors of one process have done since the last report.
type tally struct {
	// instances holds the running ones, as keys.
	instances sync.Map

	mu      sync.Mutex
	since   time.Time
	samples map[string][]time.Duration
	stored  uint64
	failed  int
}

func newTally() *tally { return &tally{since: time.Now(), samples: map[string][]time.Duration{}} }

// commitTime is sampled besides each pace's age, which is that of the last cut when the next is acknowledged.
const commitTime = "commit"

func (t *tally) sample(figure string, d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.samples[figure] = append(t.samples[figure], d)
}

func (t *tally) count(stored uint64, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stored += stored; err != nil {
		t.failed++
	}
}

// The messages of an emulator's log that say how its actors do.
const reportMessage, checkMessage, recoveryMessage = "emulated", "checked", "recovered"

// report logs each figure as its number of samples, and its median, 99th percentile and maximum in milliseconds.
func (t *tally) report() {
	t.mu.Lock()
	samples, seconds := t.samples, time.Since(t.since).Seconds()
	line := []any{"per_second", int(float64(len(samples[commitTime])) / seconds), "stored_per_second", int(float64(t.stored) / seconds), "failed", t.failed}
	t.since, t.samples, t.stored, t.failed = time.Now(), map[string][]time.Duration{}, 0, 0
	t.mu.Unlock()
	for _, figure := range slices.Sorted(maps.Keys(samples)) {
		s := slices.Sorted(slices.Values(samples[figure]))
		line = append(line, figure, fmt.Sprint(len(s), s[len(s)/2].Milliseconds(), s[len(s)*99/100].Milliseconds(), s[len(s)-1].Milliseconds()))
	}
	slog.Warn(reportMessage, line...)
}

// check stops the actors for good, and then reads back each one's head and newest generation.
func (t *tally) check(ctx context.Context) {
	var all []*hollow
	for in := range t.instances.Range {
		all = append(all, in.(*hollow))
	}
	var holds sync.WaitGroup
	for _, in := range all {
		holds.Go(func() { in.hold(true) })
	}
	holds.Wait()
	var group errgroup.Group
	group.SetLimit(32)
	var wrong atomic.Int64
	for _, in := range all {
		group.Go(func() error {
			if err := judgeHead(ctx, in.host.auditor, in.ID(), in.acknowledged()); err != nil {
				wrong.Add(1)
				slog.Error("a head is wrong", "actor", in.ID(), "error", err)
			}
			return nil
		})
	}
	_ = group.Wait()
	slog.Warn(checkMessage, "heads", len(all), "wrong", wrong.Load())
}
