package sched

import (
	"context"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/lull"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A Scheduler is a node's [Plan] and links in real time. Goroutines may share it.
//
// Lock order: Scheduler.mu, then Link.mu.
type Scheduler struct {
	Uploads, Takeovers, Fetches *Link

	mu    sync.Mutex
	plan  *Plan
	timer *time.Timer
}

// New returns the scheduler of a node. It runs nothing while it has no actors.
func New(c Config) *Scheduler {
	s := &Scheduler{Uploads: NewLink(NewUploads()), Takeovers: NewLink(NewTakeovers()), Fetches: NewLink(NewFetches()), plan: NewPlan(time.Now(), c)}
	s.Uploads.Departures = &lull.Gate{}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(tick, func() { s.update(func(time.Time) {}) })
	return s
}

// update tells the plan something, and grants the jobs that follow.
func (s *Scheduler) update(tell func(now time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	tell(now)
	wanted := s.plan.LinkWanted(now)
	s.Uploads.update(func() { s.Uploads.window.Yield(wanted) })
	jobs, again := s.plan.Step(now, s.Uploads.uplink())
	for _, job := range jobs {
		job.Actor.Grant(job)
	}
	if !again.IsZero() {
		s.timer.Reset(again.Sub(now))
	}
}

// Restoring puts a restore ahead of large cuts and background jobs, until done is called.
func (s *Scheduler) Restoring() (done func()) {
	s.update(func(time.Time) { s.plan.Restoring(1) })
	return sync.OnceFunc(func() { s.update(func(time.Time) { s.plan.Restoring(-1) }) })
}

// FailingOver puts a failover's rebuild or upload ahead of routine work, until done is called.
func (s *Scheduler) FailingOver() (done func()) {
	count := func(change int) { s.update(func(now time.Time) { s.plan.FailingOver(now, change) }) }
	count(1)
	return sync.OnceFunc(func() { count(-1) })
}

// SetRates is [Plan.SetRates].
func (s *Scheduler) SetRates(r Rates) { s.update(func(time.Time) { s.plan.SetRates(r) }) }

// FitLinks sizes the windows and the packs of uploads for a store that bills each request, or for one that does not.
// A takeover's packs stay small, as it is rare and waits for the last. Its window is wide on either, as its packs may go through a node.
func (s *Scheduler) FitLinks(billed bool) {
	window, pack := widest, blob.UsualPack
	if billed {
		window, pack = widestBilled, blob.LargestPack
	}
	s.Uploads.update(func() { s.Uploads.window.Fit(window, pack) })
	s.Takeovers.update(func() { s.Takeovers.window.Fit(widestBilled, blob.UsualPack) })
}

// Rates returns those of the plan.
func (s *Scheduler) Rates() Rates {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.plan.rates
}

// Storm is [Plan.Storm].
func (s *Scheduler) Storm(until time.Time) { s.update(func(time.Time) { s.plan.Storm(until) }) }

// A Client is one actor's side of a scheduler. Its methods are those of [Plan].
type Client struct {
	s *Scheduler
	a *Actor
}

// Join adds an actor. Its jobs go to grant, which must neither block nor call the scheduler.
func (s *Scheduler) Join(terms Terms, grant func(Job)) *Client {
	c := &Client{s: s}
	s.update(func(now time.Time) {
		c.a = s.plan.Join(now, terms)
		c.a.Grant = grant
	})
	return c
}

// Leave is [Plan.Leave].
func (c *Client) Leave() { c.s.update(func(time.Time) { c.s.plan.Leave(c.a) }) }

// Ask is [Plan.Ask].
func (c *Client) Ask() { c.s.update(func(time.Time) { c.s.plan.Ask(c.a) }) }

// Urge is [Plan.Urge].
func (c *Client) Urge() (urged bool) {
	c.s.update(func(now time.Time) { urged = c.s.plan.Urge(now, c.a) })
	return urged
}

// Cheap is [Actor.Cheap].
func (c *Client) Cheap() bool {
	c.s.mu.Lock()
	defer c.s.mu.Unlock()
	return c.a.Cheap(time.Now())
}

// Called is [Plan.Called].
func (c *Client) Called() { c.s.update(func(now time.Time) { c.s.plan.Called(now, c.a) }) }

// Quiet is [Plan.Quiet].
func (c *Client) Quiet(quiet bool) { c.s.update(func(time.Time) { c.s.plan.Quiet(c.a, quiet) }) }

// Begin is [Plan.Begin].
func (c *Client) Begin(grown uint64) bool {
	c.s.mu.Lock()
	begun := c.s.plan.Begin(c.a, grown)
	c.s.mu.Unlock()
	if !begun {
		c.s.update(func(time.Time) {})
	}
	return begun
}

// Hurry is [Plan.Hurry].
func (c *Client) Hurry() { c.s.update(func(now time.Time) { c.s.plan.Hurry(now, c.a) }) }

// Captured is [Plan.Captured]. The cut must be encoded and uploaded under the context that it returns.
func (c *Client) Captured(ctx context.Context, size uint64) context.Context {
	var due time.Time
	c.s.update(func(now time.Time) {
		c.s.plan.Captured(now, c.a, size)
		due = c.a.CutDue()
	})
	ctx = edf.WithDue(ctx, func() time.Time { return due })
	return context.WithValue(ctx, rankerKey{}, ranker(func(t *Transfer) {
		c.s.mu.Lock()
		defer c.s.mu.Unlock()
		t.Rank = c.s.plan.Send(c.a, t.Size)
	}))
}

// Committing returns the context for the uploads of a provisional cut's commit. Awaited reports whether somebody waits for that, and must not block.
func (c *Client) Committing(ctx context.Context, awaited func() bool) context.Context {
	rank := func(t *Transfer) {
		c.s.mu.Lock()
		defer c.s.mu.Unlock()
		c.s.plan.RankCommit(time.Now(), c.a, t, awaited())
	}
	ctx = edf.WithDue(ctx, func() time.Time {
		var t Transfer
		rank(&t)
		switch t.Rank {
		case Small:
			return time.Time{}
		case Followed:
			return behindCuts()
		}
		return time.Now()
	})
	return context.WithValue(ctx, rankerKey{}, ranker(rank))
}

// End is [Plan.End].
func (c *Client) End(o Outcome) { c.s.update(func(now time.Time) { c.s.plan.End(now, c.a, o) }) }

// Want is [Plan.Want].
func (c *Client) Want(kind Kind) { c.s.update(func(now time.Time) { c.s.plan.Want(now, c.a, kind) }) }

// Finish is [Plan.Finish].
func (c *Client) Finish(kind Kind, stored uint64) {
	c.s.update(func(time.Time) { c.s.plan.Finish(c.a, kind, stored) })
}

// Followed is [Plan.Followed].
func (c *Client) Followed(followed bool) {
	c.s.update(func(time.Time) { c.s.plan.Followed(c.a, followed) })
}

// Replaced is [Plan.Replaced].
func (c *Client) Replaced() { c.s.update(func(now time.Time) { c.s.plan.Replaced(now, c.a) }) }

// Delivering is [Plan.Delivering], and its result [Plan.Delivered].
func (c *Client) Delivering() (done func(failed bool)) {
	c.s.mu.Lock()
	defer c.s.mu.Unlock()
	c.s.plan.Delivering(time.Now(), c.a)
	return func(failed bool) { c.s.update(func(now time.Time) { c.s.plan.Delivered(now, c.a, failed) }) }
}

// Sent is [Plan.Sent].
func (c *Client) Sent(bytes uint64) {
	c.s.mu.Lock()
	defer c.s.mu.Unlock()
	c.s.plan.Sent(time.Now(), c.a, bytes)
}

// Lags is [Actor.Lags].
func (c *Client) Lags() bool {
	c.s.mu.Lock()
	defer c.s.mu.Unlock()
	return c.a.Lags(time.Now())
}

// Committed is [Plan.Committed].
func (c *Client) Committed(o Outcome) {
	c.s.update(func(now time.Time) { c.s.plan.Committed(now, c.a, o) })
}
