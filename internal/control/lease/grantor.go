package lease

import (
	"math"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A State is how far a lease has come, as the leader sees it.
type State int

const (
	// Unlisted leases may be alive through the store, but get no grant until their record is seen open.
	Unlisted State = iota
	// Listed leases are in the controllers' index, and are granted.
	Listed
	// Closing leases are closed both ways. A grant may still be running.
	Closing
	// Ended leases run nothing, now or ever.
	Ended
)

// A Check is a look at a node's record, to be made with [Update] and passed to Observe.
type Check struct {
	Owner Owner
	// Seal asks to seal the record unless it shows a renewal after Seq.
	Seal bool
	Seq  uint64
	// Overdue says that an announced restart has had its time. Until then its record is not sealed.
	Overdue bool
	// Waited is for [Record.Waited].
	Waited time.Duration
}

// A Change says that a lease has a new state.
type Change struct {
	Owner Owner
	State State
}

// A Grantor is the side of all leases that one leader plays, for one term.
//
// Its caller must add a lease to the index when it becomes Listed, and take it
// out when it becomes Closing. Before it sends a grant or acts on an end, it must
// have made those writes, and have confirmed since that it still leads.
type Grantor struct {
	// Spare, if not nil, names the leases that nothing depends on. Sealing those is not limited, and so delays no failover.
	Spare func(Owner) bool
	// Strained, if not nil, names the leases whose workers are expected to be late.
	Strained func(Owner) bool

	leases, unended map[Owner]*grant
	timers          timers.Queue[*grant]
	// sealCredit is the time from which credit for sealing has built up.
	sealCredit time.Duration
	open       int
	// polls says that the caller asks the voters.
	polls bool
	// due is when the last Tick has asked for the next, and caughtUp when the caller will have made up for coming late.
	due, caughtUp time.Duration

	checks   []Check
	changes  []Change
	silences []Silence
}

type grant struct {
	owner Owner
	state State
	// Every grant by a controller, and every grant by the store up to seq,
	// was asked for before heard.
	heard time.Duration
	seq   uint64
	// paid says that sealing it has been counted against the limit.
	paid bool
	// renewed says that this leader has granted it.
	renewed bool
	// stored is the last renewal that its record has shown.
	stored uint64
	// graceEnds, unless it is 0, is until when a restart that its record has announced may take.
	graceEnds time.Duration
	// It is silent if it is unheard by the leader, or unvoted by most controllers, and the store has granted nothing since.
	silent, unheard, unvoted bool
	// Once it is closing, sealed says that no later lease had replaced it, and it lasts from closed until ends.
	sealed       bool
	closed, ends time.Duration
	inquest
}

// NewGrantor starts a term at now, which is after the election was won, with the leases in the index.
func NewGrantor(now time.Duration, listed []Owner) *Grantor {
	g := &Grantor{leases: map[Owner]*grant{}, unended: map[Owner]*grant{}, sealCredit: math.MinInt64, due: now}
	for _, o := range listed {
		g.track(now, o).state = Listed
	}
	return g
}

func (g *Grantor) track(now time.Duration, o Owner) *grant {
	l := g.leases[o]
	if l == nil {
		// An earlier leader may have granted it a moment ago. The store is
		// read at once, because its count of renewals can only be dated from then.
		l = &grant{owner: o, heard: now}
		g.leases[o], g.unended[o] = l, l
		g.open++
		g.timers.Set(l, now)
	}
	return l
}

// State returns the state of a lease, and watches it from now on.
func (g *Grantor) State(now time.Duration, o Owner) State { return g.track(now, o).state }

// GraceEnds returns until when the restart that a lease's record has announced may take, or 0.
func (g *Grantor) GraceEnds(now time.Duration, o Owner) time.Duration {
	return g.track(now, o).graceEnds
}

// EndGrace stops waiting for a restart that the lease's record has announced.
func (g *Grantor) EndGrace(now time.Duration, o Owner) {
	l := g.track(now, o)
	l.graceEnds = min(l.graceEnds, now)
}

// Renew takes a request whose last attempt through the store was seq. It is granted if the result is Listed.
func (g *Grantor) Renew(now time.Duration, o Owner, seq uint64) State {
	l := g.track(now, o)
	if l.state == Listed {
		l.renewed = true
		g.hear(now, l, seq)
	}
	return l.state
}

func (g *Grantor) hear(now time.Duration, l *grant, seq uint64) {
	l.heard, l.seq, l.paid, l.unheard = now, max(l.seq, seq), l.paid && l.lapsed, false
	g.judgeSilence(now, l)
	g.timers.Set(l, now+silence)
}

// Observe takes a node's record as the store held it at some time before now.
func (g *Grantor) Observe(now time.Duration, o Owner, r Record) {
	l := g.track(now, o)
	if l.state >= Closing {
		return
	}
	if seq := r.lastSeq(o.Lease); seq > l.seq {
		g.hear(now, l, seq)
		g.timers.Set(l, now+retry)
	}
	l.stored, l.unheard = max(l.stored, r.lastSeq(o.Lease)), now-l.heard >= silence
	g.judgeSilence(now, l)
	if r.Restarting && r.Holds(o.Lease) && l.graceEnds == 0 {
		l.graceEnds = now + max(RestartGrace-r.Waited, TTL)
	}
	switch {
	case !r.Holds(o.Lease):
		g.open--
		// A worker that has opened another lease is given all the time to move its actors there. If an earlier
		// leader has closed this one, it may have done so although the record does not show it: a recovery can lose that write.
		l.sealed, l.ends = r.Lease == o.Lease && l.state == Listed, l.heard+wait
		if l.graceEnds != 0 && r.Lease != o.Lease { // The last grant may be long over.
			l.ends = now + wait
		}
		g.change(l, Closing)
		g.timers.Set(l, l.ends)
		// A seal from before this moment may have been forgotten in time for a grant.
		l.closed, l.said = now, nil
	case l.state == Unlisted:
		g.change(l, Listed)
	}
	if l.voters != nil {
		g.judge(now, l)
	}
}

// Revoke tries once to seal a lease although it is being renewed. A worker that
// reaches the store then moves its running actors to a new lease without a stop. One that is restarting does that anyway, and is left alone.
func (g *Grantor) Revoke(o Owner) {
	g.checks = append(g.checks, Check{Owner: o, Seal: true, Seq: math.MaxUint64})
}

func (g *Grantor) change(l *grant, s State) {
	l.state = s
	g.changes = append(g.changes, Change{l.owner, s})
}

// Next returns when Tick is next due.
func (g *Grantor) Next() time.Duration { return g.timers.Next() }

// Tick lets time pass, and returns what has come up since the last call.
func (g *Grantor) Tick(now time.Duration) (checks []Check, changes []Change) {
	if now-stall > g.due {
		g.caughtUp = now + catchUp
	}
	for l, ok := g.timers.Pop(now); ok; l, ok = g.timers.Pop(now) {
		if l.state == Closing {
			g.change(l, Ended)
			delete(g.unended, l.owner)
			l.inquest = inquest{}
			continue
		}
		sealAt, next := l.heard+wait-sealLead, now+retry
		if now < sealAt {
			next = min(next, sealAt)
		}
		g.check(now, l, now >= sealAt && g.missed(now, l), l.seq)
		g.timers.Set(l, next)
	}
	g.due = g.Next()
	checks, changes, g.checks, g.changes = g.checks, g.changes, nil, nil
	return checks, changes
}

// check has a lease's record read, and sealed too if that is due and allowed.
func (g *Grantor) check(now time.Duration, l *grant, due bool, seq uint64) {
	seal := due && !g.excuses(now, l) && now >= l.graceEnds && (now >= g.caughtUp || now-l.heard >= longestUnheard) && g.maySeal(now, l)
	c := Check{Owner: l.owner, Seal: seal, Seq: seq}
	if l.graceEnds != 0 {
		c.Overdue, c.Waited = seal, min(RestartGrace+now-l.graceEnds, RestartGrace).Truncate(TTL)
	}
	g.checks = append(g.checks, c)
}

func (g *Grantor) maySeal(now time.Duration, l *grant) bool {
	l.paid = l.paid || g.Spare != nil && g.Spare(l.owner) || g.paySeal(now)
	return l.paid
}

// paySeal limits failovers when much of the fleet looks dead: a twentieth of it,
// or three nodes, may be sealed at once, and as many again every five seconds.
func (g *Grantor) paySeal(now time.Duration) bool {
	const period = 5 * time.Second
	after := max(g.sealCredit, now-period) + period/time.Duration(max(3, g.open/20))
	if after > now {
		return false
	}
	g.sealCredit = after
	return true
}

func (s State) String() string { return [...]string{"unlisted", "listed", "closing", "ended"}[s] }
