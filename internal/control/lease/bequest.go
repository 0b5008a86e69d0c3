package lease

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// inheritAfter is how long a new process waits for a lease of its own before it renews the last one's.
const inheritAfter = 250 * time.Millisecond

// A Bequest lets the next process of a worker keep its lease alive while the store is away.
type Bequest struct {
	Lease string `json:"lease"`
	// Term and Voters are the promise of a short lease, if one has been made.
	Term   time.Duration `json:"term,omitempty"`
	Voters []string      `json:"voters,omitempty"`
}

// Equal reports whether both say the same.
func (b Bequest) Equal(o Bequest) bool {
	return b.Lease == o.Lease && b.Term == o.Term && slices.Equal(b.Voters, o.Voters)
}

// Bequest returns what a successor must know of the open lease. If it is ever to be
// inherited, each change must be stored before the next Beat, and before a head may name the lease.
func (h *Holder) Bequest() Bequest { return Bequest{h.lease, h.term, h.voters} }

// Inherit offers the holder the last bequest of a process that has ended. Until it has opened a lease of its
// own, it may renew that one with the controllers. Nothing new may run under it. It must be called after Shorten, and
// before the first Tick. A promise that this holder could not keep is not taken on.
func (h *Holder) Inherit(now time.Duration, b Bequest) {
	h.rival.free = b.Lease
	if b.Lease != "" && (b.Voters == nil || b.Term == h.term && len(b.Voters) == len(h.seats)) {
		h.bequest, h.inheritAt = b, now+inheritAfter
	}
}

// Inherited reports whether the open lease is an earlier process's.
func (h *Holder) Inherited() bool { return h.lease != "" && !h.held }

// inherit takes the bequest on, with no grant.
func (h *Holder) inherit(now time.Duration) {
	h.lease, h.inheritAt = h.bequest.Lease, timers.Never
	h.unbind()
	// The beats must cover whatever that process was granted. It asked for nothing later than now.
	h.granted, h.proved, h.storeAsked, h.next[Controller] = never, never, now, 0
	h.voters = h.bequest.Voters
	for i, voter := range h.voters {
		h.seats[i].voter = voter
	}
}
