package sched

import (
	"slices"
	"sort"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A Rank says which transfers go first.
type Rank int

// The ranks. Small transfers share the window only with one another.
const (
	Small Rank = iota
	// Chained is for the parts of host files. Each waits for the one before, and so would wait in a long queue anew.
	Chained
	Large
	// Followed is for large commits of cuts that a follower has.
	Followed
	Background
	ranks
)

// RankOf returns the rank of a cut's transfers, given the bytes that it is known to have.
func RankOf(bytes uint64) Rank {
	if bytes <= small {
		return Small
	}
	return Large
}

// A Transfer is one request to the store or a follower.
type Transfer struct {
	Rank Rank
	Size int
	// Due orders the transfers of a rank. Those that have the same take turns.
	Due time.Time
	// Start is for the window's driver.
	Start func()
}

// A Window bounds the bytes in flight in one direction, so that queues form in the worker,
// where they have an order, and not in the link or the store. It follows their delay.
type Window struct {
	// delay is the queueing that it aims at.
	delay        time.Duration
	size, widest float64
	// late, unless it is 0, takes the place of a timeout: a transfer that takes longer counts as lost.
	late time.Duration
	// restarts has it begin narrow again with each run of large transfers, since the link may have narrowed in between.
	restarts bool
	// largestPack bounds [Window.PackSize].
	largestPack int
	// quickest is the store's own latency, and usual a running average with the queueing.
	quickest, usual time.Duration
	flying          [ranks]int
	waiting         [ranks][]*Transfer
	// yields holds the ranks from Followed on to one transfer each.
	yields bool
}

// NewUploads returns a window that keeps commits quick.
func NewUploads() *Window {
	return &Window{delay: uploadDelay, size: widest, widest: widest, largestPack: blob.UsualPack}
}

// NewTakeovers returns a window for followers' cuts, whose actors are unheard until those are stored. It gives way later than that of routine uploads.
func NewTakeovers() *Window {
	return &Window{delay: takeoverDelay, size: widest, widest: widest, largestPack: blob.UsualPack}
}

// NewDeliveries returns a window for the cuts that go to one follower. It begins narrow, and so learns that follower's own latency first.
func NewDeliveries() *Window {
	return &Window{delay: takeoverDelay, late: followerAim, restarts: true, size: narrowest, widest: widest}
}

// NewFetches returns a window that keeps fetches from timing out.
func NewFetches() *Window {
	return &Window{delay: fetchDelay, size: widestFetch, widest: widestFetch, largestPack: blob.UsualPack}
}

// Uplink describes the window to a [Plan].
func (w *Window) Uplink() Uplink { return Uplink{Window: int(w.size), Full: len(w.waiting[Small]) > 0} }

// PackSize returns the size at which a pack should be sent. A single larger one would fill a narrow link's queue.
func (w *Window) PackSize() int { return min(int(w.size)/packsInWindow, w.largestPack) }

// Fit sets the bounds of a window for uploads.
func (w *Window) Fit(widest, largestPack int) {
	w.size, w.widest, w.largestPack = min(w.size, float64(widest)), float64(widest), largestPack
}

// Yield says whether routine commits and compaction leave the link to a failover, or to a heavy cut for a follower.
func (w *Window) Yield(yields bool) { w.yields = yields }

// Queues reports whether transfers have lately waited on their way for longer than a commit should.
func (w *Window) Queues() bool { return w.usual-w.quickest > uploadDelay }

// Grace returns how much longer than on an idle store a transfer may take before it counts as lost.
func (w *Window) Grace() time.Duration { return min(4*w.usual, stuck) }

// Add queues a transfer.
func (w *Window) Add(t *Transfer) {
	queue := w.waiting[t.Rank]
	if w.restarts && t.Rank == Large && w.flying[Large] == 0 && len(queue) == 0 {
		w.size = narrowest
	}
	w.waiting[t.Rank] = slices.Insert(queue, sort.Search(len(queue), func(i int) bool { return queue[i].Due.After(t.Due) }), t)
}

// Withdraw takes a transfer out of the queue, and returns false if it has started.
func (w *Window) Withdraw(t *Transfer) bool {
	i := slices.Index(w.waiting[t.Rank], t)
	if i >= 0 {
		w.waiting[t.Rank] = slices.Delete(w.waiting[t.Rank], i, i+1)
	}
	return i >= 0
}

// Next returns a transfer that may start, or nil. Each rank may always have one in flight, so none starves.
func (w *Window) Next() *Transfer {
	ahead := false
	for rank, queue := range w.waiting {
		if len(queue) == 0 {
			continue
		}
		t, used := queue[0], w.flying[Small]
		if t.Rank != Small {
			used += w.flying[Chained] + w.flying[Large] + w.flying[Followed] + w.flying[Background]
		}
		if w.flying[rank] == 0 || !ahead && (!w.yields || t.Rank < Followed) && used+t.Size <= int(w.size) {
			w.waiting[rank], w.flying[rank] = queue[1:], w.flying[rank]+t.Size
			return t
		}
		ahead = true
	}
	return nil
}

// Drop ends a transfer that says nothing about the store's speed.
func (w *Window) Drop(t *Transfer) { w.flying[t.Rank] -= t.Size }

// Done ends a transfer that the store answered or, if overloaded, turned away or let time out.
// In one round trip the window at most doubles or halves, and closes if all is lost.
func (w *Window) Done(t *Transfer, took time.Duration, overloaded bool) {
	w.Drop(t)
	w.usual = smooth(w.usual, took)
	// A small transfer counts for more than its bytes: it is the one that has to be quick.
	weight := max(float64(t.Size), w.size/64)
	change := -2.0
	if !overloaded && (w.late == 0 || took <= w.late) {
		if w.quickest == 0 || took < w.quickest {
			w.quickest = took
		}
		// It creeps up, so that a store that has become slower for good is not taken for a full one.
		w.quickest += min(took-w.quickest, w.delay) / 1024
		queued := took - w.quickest - time.Duration(float64(t.Size)/streamRate*float64(time.Second))
		change = min(max(1-float64(queued)/float64(w.delay), -0.5), 1)
	}
	w.size = min(max(w.size+change*weight, narrowest), w.widest)
}
