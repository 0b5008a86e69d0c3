package main

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/config"
)

// zones is how many the workers of a trial are in.
const zones = 3

// zone is like scale, with the loss of a zone as its only fault.
func zone(ctx context.Context, stet, dir string) error {
	return play(ctx, stet, dir, func(t *trial) []step { return []step{{"zone", 3 * time.Minute, t.loseZone}} })
}

// loseZone silences the last zone's workers, a store node and the leader, a second into a drain.
func (t *trial) loseZone(ctx context.Context) (string, error) {
	leader, err := t.leader(ctx)
	if err != nil {
		return "", err
	}
	drained := make(chan string, 1)
	go func() {
		note, err := t.drain(ctx)
		drained <- fmt.Sprintf("%s drained (%.80v)", note, err) // It may name actors that it had moved to that zone.
	}()
	_ = timers.Sleep(ctx, time.Second)
	died, before := time.Now(), t.alive
	t.signal(leader, syscall.SIGSTOP)
	t.signal(config.NodeName(pki.Store, zones), syscall.SIGSTOP)
	for name, count := range t.lastZone {
		t.signal(name, syscall.SIGSTOP)
		t.alive -= count
	}
	t.mu.Lock()
	t.starts = nil
	t.mu.Unlock()
	_, err = t.await(ctx, t.whole)
	note := fmt.Sprintf("%d workers; %s", before-t.alive, <-drained)
	t.mu.Lock()
	defer t.mu.Unlock()
	var ends []time.Time
	for _, at := range t.ended {
		ends = append(ends, at)
	}
	return note + "; leases ended " + spread(ends, died) + "; actors ran " + spread(t.starts, died), err
}

// spread gives the first, the median, the p99 and the last of some times.
func spread(times []time.Time, zero time.Time) (text string) {
	if len(times) == 0 {
		return "never"
	}
	slices.SortFunc(times, time.Time.Compare)
	for _, percent := range []int{0, 50, 99, 100} {
		text += fmt.Sprintf("%.1f ", times[(len(times)-1)*percent/100].Sub(zero).Seconds())
	}
	return fmt.Sprintf("after %ss (%d)", text, len(times))
}
