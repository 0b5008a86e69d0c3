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
	// home is the holder's, and free a lease from another that it may replace.
	home Home
	free string
	// restarting is for [Record.Restarting].
	restarting bool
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
	// Occupied means that a worker elsewhere has the node's lease. Pass the record to [Holder.Meet].
	Occupied
)

// Judge returns the verdict on an attempt from what [Update] returned.
func (a Attempt) Judge(r Record, wrote bool, err error) Verdict {
	switch {
	case err != nil:
		return Failed
	case wrote:
		return Granted
	case a.Way == Open && a.superseded(r):
		return Superseded
	case a.Way == Open:
		return Occupied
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
	home   Home
	rival  rival

	lease string
	// firm is the end of the grants that need no votes.
	firm time.Duration
	// granted and proved are when the last attempts were sent that the leader, and that either way, has granted.
	granted, proved time.Duration
	// storeAsked is when attempt seq was sent.
	seq        uint64
	storeAsked time.Duration
	// unanswered counts each way's attempts since its last grant.
	unanswered [3]int
	// hurried says that there is news which no attempt has carried, and lingering that the store is to be asked anyway.
	hurried, lingering bool
	restarting         bool
	// next is the earliest time for each way's next attempt.
	next [3]time.Duration

	// The rest is for short leases.
	term     time.Duration
	seats    []seat
	nextBeat time.Duration
	// voters is set from the time bound on. Once it is outdated, the lease is to be replaced.
	voters            []string
	bound             time.Duration
	outdated, closing bool

	// bequest is taken on at inheritAt, unless a lease has been opened by then.
	bequest   Bequest
	inheritAt time.Duration
}

// NewHolder returns a holder with no lease. No other may ever have the same nonce.
func NewHolder(nonce string, home Home) *Holder {
	return &Holder{prefix: nonce + ".", home: home, next: [3]time.Duration{0, timers.Never, timers.Never}, nextBeat: timers.Never, inheritAt: timers.Never}
}

// Lease returns the open lease, or "", and until when its actors may run.
// That time can go back, which takes nothing from a deadline that was returned before.
func (h *Holder) Lease() (string, time.Duration) {
	if h.lease == "" {
		return "", 0
	}
	deadline := h.granted + TTL
	if h.voters != nil {
		deadline = min(deadline, h.lastVoted()+h.term)
	}
	return h.lease, max(h.firm, deadline)
}

// Next returns when Tick and Beat are next due.
func (h *Holder) Next() time.Duration {
	return min(h.next[Open], h.controllerDue(), h.storeDue(), h.nextBeat, h.inheritAt)
}

// storeDue is when the leader or the voters will have been silent for too long.
func (h *Holder) storeDue() time.Duration {
	if h.Inherited() {
		return timers.Never // A store that answers opens a new lease instead.
	}
	need := h.granted + fallback
	if h.voters != nil {
		need = min(need, max(h.lastVoted(), h.bound)+storeAfter(h.term))
	}
	if h.lingering && h.lease != "" {
		return 0
	}
	return max(need, h.next[Store])
}

// controllerDue keeps a worker that has long had no votes, and so runs nothing, from holding its actors through the leader.
func (h *Holder) controllerDue() time.Duration {
	if h.voters == nil {
		return h.next[Controller]
	}
	answered := make([]time.Duration, len(h.seats))
	for i, s := range h.seats {
		answered[i] = s.voted
	}
	if max(h.firm, kth(answered)+h.term) < max(h.next[Controller], h.granted) {
		return timers.Never
	}
	return h.next[Controller]
}

// Hurry makes a renewal with the controllers due as soon as the last one is granted,
// so that news waits for a slow controller and does not pile up there.
func (h *Holder) Hurry() {
	h.hurried = true
	if h.lease != "" && h.unanswered[Controller] == 0 {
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
	if h.closing {
		h.close()
	}
	if now >= h.inheritAt {
		h.inherit(now)
	}
	if now >= h.next[Open] {
		// Each try has a new name, so one that lands late cannot reopen a lease.
		h.opens++
		h.next[Open] = timers.Never
		a := Attempt{Way: Open, Lease: h.prefix + strconv.Itoa(h.opens), Sent: now, home: h.home, free: h.rival.free}
		if h.held {
			a.own = h.prefix
		}
		due = append(due, a)
	}
	if now >= h.storeDue() {
		h.seq++
		h.storeAsked, h.lingering = now, false
		h.ask(Store, now)
		due = append(due, Attempt{Way: Store, Lease: h.lease, Seq: h.seq, Sent: now, restarting: h.restarting})
		if h.voters != nil {
			h.nextBeat = now // Voters that know of it raise no alarm.
		}
	}
	if now >= h.controllerDue() {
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
		h.lease, h.seq, h.held, h.unanswered = a.Lease, 0, true, [3]int{}
		h.firm, h.granted, h.proved, h.storeAsked = a.Sent+TTL, a.Sent, a.Sent, a.Sent
		h.next, h.inheritAt = [3]time.Duration{timers.Never, 0, 0}, timers.Never
		h.unbind()
	case a.Way == Open && (v == Failed || v == Occupied):
		h.next[Open] = a.Sent + retry
	case a.Lease != h.lease:
	case v == Closed:
		h.close()
	case v == Granted:
		h.proved = max(h.proved, a.Sent)
		h.unanswered[a.Way] = 0
		h.next[a.Way] = max(h.next[a.Way], a.Sent+interval)
		if a.Way == Store {
			h.firm = max(h.firm, a.Sent+TTL)
			if h.outdated { // The actors now have time to move to a new lease.
				h.closing = true
				h.next[Open] = 0
			}
			return
		}
		h.granted, h.unanswered[Store] = max(h.granted, a.Sent), 0
		if h.hurried {
			h.next[Controller] = 0
		}
	}
}

// close gives the lease up for a new one.
func (h *Holder) close() {
	if !h.Inherited() { // Otherwise one is being opened already, and attempts at that must not overlap.
		h.next[Open] = 0
	}
	h.lease, h.next[Controller], h.next[Store] = "", timers.Never, timers.Never
	h.unbind()
}

func (w Way) String() string { return [...]string{"open", "controller", "store"}[w] }
