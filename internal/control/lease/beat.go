package lease

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A seat is what a holder knows of the controller at one of its addresses.
type seat struct {
	voter, boot string
	// met is when this run of it first answered. It may have forgotten a seal,
	// so its votes count only once the lease has proved open after that.
	met time.Duration
	// voted is when the last beat with a promise that it answered was sent.
	voted time.Duration
}

// Shorten makes the holder's leases short, once most of so many controllers answer its beats.
// It must be called before the first Tick.
func (h *Holder) Shorten(term time.Duration, controllers int) {
	if term < TTL {
		h.term, h.seats = term, make([]seat, controllers)
		h.unbind()
	}
}

// unbind forgets the promise and the votes, which were for another lease.
func (h *Holder) unbind() {
	h.voters, h.outdated, h.closing, h.nextBeat = nil, false, false, timers.Never
	for i := range h.seats {
		h.seats[i].voted = never
	}
	if h.lease != "" && h.seats != nil {
		h.nextBeat = 0
	}
}

// Beat returns the beat that is due, if one is. It is to be sent to every controller after now, and after the attempts of Tick.
func (h *Holder) Beat(now time.Duration) (Beat, bool) {
	if now < h.nextBeat {
		return Beat{}, false
	}
	h.nextBeat = now + beatEvery(h.term)
	left := max(h.firm, h.storeAsked+TTL) - now
	return Beat{Lease: h.lease, Term: h.term, Voters: h.voters, Seq: h.seq, Left: max(left, 0), Sent: now}, true
}

// Voted takes the answer to a beat from the controller at an index.
func (h *Holder) Voted(now time.Duration, b Beat, index int, v Vote) {
	s := &h.seats[index]
	// Two addresses may lead to one controller.
	seated := slices.ContainsFunc(h.seats, func(o seat) bool { return o.voter == v.Voter }) || slices.Contains(h.voters, v.Voter)
	if b.Lease != h.lease || seated && s.voter != v.Voter {
		return
	}
	if v.Sealed {
		h.close()
		return
	}
	if s.boot != v.Boot {
		*s = seat{voter: v.Voter, boot: v.Boot, met: now, voted: never}
		h.Hurry()
	}
	switch {
	case h.voters == nil:
		h.bind(now)
	case h.voters[index] == "":
		h.voters = slices.Clone(h.voters) // Beats share it.
		h.voters[index] = v.Voter
	case h.voters[index] != v.Voter:
		// The promise names another, so it takes a new lease to count this one.
		if s.voted = never; !h.outdated {
			h.outdated = true
			h.Linger()
		}
	case b.Voters != nil && b.Voters[index] == v.Voter:
		s.voted = max(s.voted, b.Sent)
	}
}

// bind makes the promise if most controllers have answered.
func (h *Holder) bind(now time.Duration) {
	voters, known := make([]string, len(h.seats)), 0
	for i, s := range h.seats {
		if voters[i] = s.voter; s.voter != "" {
			known++
		}
	}
	if known >= majority(len(voters)) {
		_, h.firm = h.Lease()
		h.voters, h.bound, h.nextBeat = voters, now, 0
	}
}

// lastVoted returns when the last beat was sent that most voters have answered.
func (h *Holder) lastVoted() time.Duration {
	times := make([]time.Duration, len(h.seats))
	for i, s := range h.seats {
		if times[i] = s.voted; s.met > h.proved {
			times[i] = never
		}
	}
	return kth(times)
}

// kth returns the latest of the times that most of them have reached.
func kth(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)-majority(len(times))]
}

// Linger asks the store for a grant now, which lasts TTL whatever the voters hear.
func (h *Holder) Linger() { h.lingering = true }

// AnnounceRestart is Linger for a process that is about to end, and whose actors wait for the next.
func (h *Holder) AnnounceRestart() { h.lingering, h.restarting = true, true }
