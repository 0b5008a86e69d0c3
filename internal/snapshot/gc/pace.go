package gc

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

const (
	// A listing asks every group, and both groups and workers grow with the fleet. So that each store node's share stays
	// the same, a worker's sweeps ask one group in askEvery, on average.
	askEvery = 25 * time.Millisecond
	// shortHaste is how many times faster they go while the store is short of room.
	shortHaste = 4
	// paceSlack is how far they may get ahead of their pace.
	paceSlack = 3 * time.Second
	// A listing that takes over slowListing puts the next off for listingRest times as long, up to longestRest.
	slowListing, listingRest, longestRest = 100 * time.Millisecond, 50, time.Minute
	// The pace doubles for each doubleAfter that a sweep has waited. So it keeps up with any rate at which instances end.
	doubleAfter = 2 * time.Minute
)

// A Pace spaces out one worker's routine sweeps. A drain, a lost zone or a slow store gives all actors cause for one at once.
// Its zero value is ready.
type Pace struct {
	mu sync.Mutex
	// last is when one has last begun, and next when another is due.
	last, next time.Time
	// Of those that have been refused, the first in line has waited since eldest, and last asked at heard.
	eldest, heard time.Time
	// heldUntil is the end of the last Hold.
	heldUntil time.Time
}

// Hold puts off routine collection until a time, unless the store is short of room.
func (c *Collector) Hold(until time.Time) {
	c.pace.mu.Lock()
	defer c.pace.mu.Unlock()
	if until.After(c.pace.heldUntil) {
		c.pace.heldUntil = until
	}
}

// Held reports whether it is put off.
func (c *Collector) Held(ctx context.Context) bool {
	c.pace.mu.Lock()
	held := time.Now().Before(c.pace.heldUntil)
	c.pace.mu.Unlock()
	return held && c.store.Room(ctx) < blob.Short
}

// noteListing slows the pace on a store that is small for its fleet, or congested.
func (c *Collector) noteListing(ctx context.Context, took time.Duration, err error) {
	if err != nil {
		took = max(took, 2*slowListing)
	}
	if took <= slowListing || ctx.Err() != nil || c.store.Room(ctx) >= blob.Short {
		return
	}
	c.pace.mu.Lock()
	defer c.pace.mu.Unlock()
	if next := time.Now().Add(min(listingRest*took, longestRest)); next.After(c.pace.next) {
		c.pace.next = next
	}
}

// MaySweep reports whether a routine sweep may begin now, and if so counts it. The caller that has waited since the earliest
// time goes first, for as long as it asks again within paceSlack.
func (c *Collector) MaySweep(ctx context.Context, since time.Time) bool {
	cost := time.Duration(c.store.ListingCost()) * askEvery
	if c.store.Room(ctx) >= blob.Short {
		cost /= shortHaste
	}
	p := c.pace
	p.mu.Lock()
	defer p.mu.Unlock()
	if since.After(p.eldest) && time.Since(p.heard) < paceSlack {
		return false
	}
	ahead := max(time.Until(p.next), 0)
	if doublings := time.Since(since) / doubleAfter; doublings > 0 && time.Since(p.last) >= p.next.Sub(p.last)>>doublings {
		ahead = 0
	} else if ahead > paceSlack {
		p.eldest, p.heard = since, time.Now()
		return false
	}
	p.last, p.next, p.heard = time.Now(), time.Now().Add(ahead+cost), time.Time{}
	return true
}
