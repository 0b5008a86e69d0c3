package lease

import (
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A Way is a means of getting a grant.
type Way int

const (
	// Open writes a new lease into the node's record.
	Open Way = iota
	// Controller asks the leading controller.
	Controller
	// Store renews the lease in the node's record.
	Store
)

// An Attempt is a request that a [Holder] wants sent. Attempts may overlap.
type Attempt struct {
	Way   Way
	Lease string
	// Seq numbers this attempt if it goes to the store, and otherwise the last that did.
	Seq  uint64
	Sent time.Duration
	// Again says that the last attempt with a controller brought no grant.
	Again bool

	// own is the prefix of the holder's leases, once it has held one.
	own string
}

// superseded reports whether another process has opened a lease since this one did.
func (a Attempt) superseded(r Record) bool {
	return r.Lease != "" && !strings.HasPrefix(r.Lease, a.own)
}

// A Verdict is the end of an [Attempt].
type Verdict int

const (
	// Failed means that no answer came.
	Failed Verdict = iota
	// Granted means that the lease lasts TTL from Sent.
	Granted
	// Closed means that the lease will not be extended again.
	Closed
	// Superseded means that a newer process runs under the node's name.
	Superseded
)

// Judge returns the verdict on an attempt from what [Update] returned.
func (a Attempt) Judge(r Record, wrote bool, err error) Verdict {
	switch {
	case err != nil:
		return Failed
	case wrote:
		return Granted
	case a.Way == Open:
		return Superseded
	case r.Holds(a.Lease):
		return Failed // A later attempt overtook it.
	}
	return Closed
}

// A Holder is a worker's side of its lease.
type Holder struct {
	prefix string
	opens  int
	held   bool

	lease    string
	deadline time.Duration
	seq      uint64
	// unanswered counts each way's attempts since its last grant.
	unanswered [3]int
	// hurried says that there is news which no attempt has carried.
	hurried bool
	// next is when each way is due.
	next [3]time.Duration
}

// NewHolder returns a holder with no lease. No other may ever have the same nonce.
func NewHolder(nonce string) *Holder {
	return &Holder{prefix: nonce + ".", next: [3]time.Duration{0, timers.Never, timers.Never}}
}

// Lease returns the open lease, or "", and the deadline of its last grant.
func (h *Holder) Lease() (string, time.Duration) { return h.lease, h.deadline }

// Next returns when Tick is next due.
func (h *Holder) Next() time.Duration { return min(h.next[Open], h.next[Controller], h.next[Store]) }

// Hurry makes a renewal with the controllers due as soon as the last one is granted,
// so that news waits for a slow controller and does not pile up there.
func (h *Holder) Hurry() {
	if h.hurried = true; h.lease != "" && h.unanswered[Controller] == 0 {
		h.next[Controller] = 0
	}
}

// ask notes an attempt, and sets when it gets company. Servers that are slow
// for all workers at once thus get little more to do than when all is well.
func (h *Holder) ask(way Way, now time.Duration) {
	h.next[way] = now + retry<<min(h.unanswered[way]/2, 1)
	h.unanswered[way]++
}

// Tick returns the attempts that are due. Each must be sent after now and end in Done.
func (h *Holder) Tick(now time.Duration) []Attempt {
	var due []Attempt
	if now >= h.next[Open] {
		// Each try has a new name, so one that lands late cannot reopen a lease.
		h.opens++
		h.next[Open] = timers.Never
		a := Attempt{Way: Open, Lease: h.prefix + strconv.Itoa(h.opens), Sent: now}
		if h.held {
			a.own = h.prefix
		}
		due = append(due, a)
	}
	if now >= h.next[Store] {
		h.seq++
		h.ask(Store, now)
		due = append(due, Attempt{Way: Store, Lease: h.lease, Seq: h.seq, Sent: now})
	}
	if now >= h.next[Controller] {
		due = append(due, Attempt{Way: Controller, Lease: h.lease, Seq: h.seq, Sent: now, Again: h.unanswered[Controller] > 0})
		h.ask(Controller, now)
		h.hurried = false
	}
	return due
}

// Done takes the verdict on an attempt.
func (h *Holder) Done(a Attempt, v Verdict) {
	switch {
	case a.Way == Open && v == Granted:
		h.lease, h.deadline, h.seq, h.held, h.unanswered = a.Lease, a.Sent+TTL, 0, true, [3]int{}
		h.next = [3]time.Duration{timers.Never, 0, a.Sent + fallback}
	case a.Way == Open && v == Failed:
		h.next[Open] = a.Sent + retry
	case a.Lease != h.lease:
	case v == Closed:
		h.lease, h.deadline = "", 0
		h.next = [3]time.Duration{0, timers.Never, timers.Never}
	case v == Granted:
		h.deadline = max(h.deadline, a.Sent+TTL)
		h.next[a.Way], h.unanswered[a.Way] = max(h.next[a.Way], a.Sent+interval), 0
		if a.Way == Controller {
			h.next[Store], h.unanswered[Store] = max(h.next[Store], a.Sent+fallback), 0
			if h.hurried {
				h.next[Controller] = 0
			}
		}
	}
}

func (w Way) String() string { return [...]string{"open", "controller", "store"}[w] }
