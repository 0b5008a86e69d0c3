package sched

import (
	"slices"
	"time"
)

// This file spaces the cuts and the commits of an actor that has a follower. Those are two rates.
// A cut is taken when it is due. It is committed at once if a commit is due, paid for and can begin, and otherwise goes to the follower.
// While the store lacks such cuts, the newest of them is committed when a commit is due and paid for.

// A stream is an actor's part in that.
type stream struct {
	// followed says that its cuts can go to a follower, and ahead that the store lacks its newest.
	followed, ahead bool
	// withheld says that its next cut is that of [Terms.Whole], and waits for the store.
	withheld bool
	// provisional says that no commit follows the present cut at once.
	provisional bool
	// The next cut may go to the follower from streamAt on, and is sure to if spools is set. No routine commit begins before commitFrom.
	streamAt, commitFrom time.Time
	spools               bool

	// rewritten is what its last two cuts held, less their growth, and paces the same for each second.
	// The lesser counts, so that one burst delays nobody.
	rewritten, paces [2]float64
	// copying is how long its last capture took.
	copying time.Duration
	// filling is [Outcome.filling] for the last, and burst says that the store lacks a large one.
	filling, burst bool
	// bursting is since when each cut has been one of a burst, or zero.
	bursting time.Time

	// delivering counts the cuts that the follower is being sent. They have kept pace until sentAt. lagged is when the last has failed or fallen behind, or zero.
	delivering     int
	sentAt, lagged time.Time
	// delivered is the bytes that the follower has taken since the last capture.
	delivered uint64
	// unsent says that its follower is new, and has been sent no cut.
	unsent bool

	// committed is the last instant that the store is known to hold.
	committed time.Time
	// lacked is the bytes that the store lacks, and unstored the part of those that the budget pays for.
	lacked   uint64
	unstored float64
	// declined says that the newest cut cannot be committed. After a commit's failure, none begins before recommit.
	declined bool
	recommit backoff
	// hurriedAt is when the last commit for a move or a suspension has ended.
	hurriedAt time.Time
	// commit is nil unless a provisional cut is being committed.
	commit *commit
}

// A commit is a [Commit] job under way.
type commit struct {
	// cut is the instant that it holds.
	cut, began time.Time
	// free says that it is for a move, or the first, and so outside the budget. Otherwise it has paid so much.
	free bool
	paid float64
	// hurried says that it is for a move.
	hurried bool
	// size is the bytes that it is expected to store.
	size uint64
}

// RankCommit ranks a transfer of an actor's commit of a provisional cut. While the follower has that cut, it gives way to cuts that are
// nowhere else. Such commits go one by one, small ones first. If they shared a slow link, a takeover would have to upload all of each.
func (p *Plan) RankCommit(now time.Time, a *Actor, t *Transfer, awaited bool) {
	switch c := a.commit; {
	case c.size <= small:
		t.Rank = Small
	case awaited || a.asked || !a.followed || a.Lags(now):
		t.Rank, t.Due = Large, time.Time{}
	default:
		t.Rank, t.Due = Followed, c.began.Add(timeFor(c.size, yieldRate))
	}
}

// Followed says whether an actor's cuts can go to a follower.
func (p *Plan) Followed(a *Actor, followed bool) { a.followed = followed }

// Replaced says that an actor has another follower, which has not lagged yet.
func (p *Plan) Replaced(now time.Time, a *Actor) {
	a.sentAt, a.lagged, a.unsent = now, time.Time{}, true
}

// Delivering says that the follower is being sent a cut. No further one is taken for it before Delivered.
func (p *Plan) Delivering(now time.Time, a *Actor) {
	a.delivering, a.sentAt, a.unsent = a.delivering+1, now, false
}

// Sent counts a pack that the follower has taken. One that takes streamRate does not lag, however much it has to be sent.
// It needs only its share of that rate while the worker's other heavy deliveries and commits use the link too.
func (p *Plan) Sent(now time.Time, a *Actor, bytes uint64) {
	sharers := 1.0
	for _, b := range p.actors {
		if b != a && b.delivering > 0 && max(b.size, b.delivered) > burstSize {
			sharers++
		}
	}
	if slices.ContainsFunc(p.actors, func(b *Actor) bool { return b.commit != nil && b.commit.size > burstSize }) {
		sharers++
	}
	a.delivered += bytes
	a.sentAt = a.sentAt.Add(min(timeFor(bytes, streamRate/sharers), now.Add(followerAim).Sub(a.sentAt)))
}

// sending reports whether a heavy cut has been spooled, and is still on its way to a sound follower. The link is then what that cut waits for.
func (a *Actor) sending(now time.Time) bool {
	return a.delivering > 0 && max(a.size, a.delivered) > burstSize && !a.Lags(now)
}

// growth returns the part of what the store lacks that makes the actor larger.
func (a *Actor) growth() uint64 { return a.lacked - uint64(a.unstored) }

// LinkWanted reports whether routine commits and compaction should leave the link to cuts that are nowhere else, or to a failover.
// A hot actor's cuts can fill the link for ever, so the commit of a first save or of other growth does not give way to those.
func (p *Plan) LinkWanted(now time.Time) bool {
	storesGrowth := slices.ContainsFunc(p.actors, func(a *Actor) bool { return a.commit != nil && a.growth() > burstSize })
	return p.failovers > 0 || slices.ContainsFunc(p.actors, func(a *Actor) bool {
		routine := max(a.size, a.delivered) <= a.repeated+burstSize
		return a.sending(now) && (!routine || !storesGrowth)
	})
}

// Delivered ends a Delivering.
func (p *Plan) Delivered(now time.Time, a *Actor, failed bool) {
	a.delivering, a.lagged = a.delivering-1, time.Time{}
	if failed || now.Sub(a.sentAt) >= followerAim {
		a.lagged = now
	}
}

// Lags reports whether an actor's follower fails to take its cuts in time. The actor is then committed as if it had none.
func (a *Actor) Lags(now time.Time) bool {
	return a.delivering > 0 && now.Sub(a.sentAt) >= followerAim || !a.lagged.IsZero() && (a.ahead || now.Sub(a.lagged) < lagMemory)
}

// Committed says how a [Commit] job has ended, or the commit that an [Outcome.Committing] has announced.
// What a failed one has paid is spent, so that it is not repeated at the link's speed.
func (p *Plan) Committed(now time.Time, a *Actor, o Outcome) {
	c := a.commit
	if o.Failed {
		a.answering = false // The request may be repeated, and has not been charged.
		a.recommit.fail(now, a.Interval)
	} else if !c.free {
		a.credit += c.paid
		p.budget.charge(&a.account, o.cost())
	}
	if o.Committed {
		// A large one says as much of the store as its bytes allow.
		a.noteStoring(now.Sub(c.began) / time.Duration(1+o.Stored/small))
		p.noteCommit(a, c.cut)
	}
	if o.Committed && c.hurried {
		a.hurriedAt = now
	}
	a.commit, a.declined = nil, !o.Committed && !o.Failed
	a.lag(o)
}

// noteCommit says that the store has the cut of that instant.
func (p *Plan) noteCommit(a *Actor, cut time.Time) {
	a.committed, a.recommit, a.burst = cut, backoff{}, a.burst && a.saved.After(cut) && a.size > small
	if a.first { // Actors that start together do not commit together for ever.
		a.committed, a.first = cut.Add(-time.Duration(a.Phase*float64(p.rates.Commit)/2)), false
	}
}

// notePace takes the outcome of a cut that has been kept. Precondition: saved is still that of the cut before.
func (a *Actor) notePace(o Outcome) {
	a.rewritten = [2]float64{a.rewritten[1], o.cost()}
	a.paces = [2]float64{a.paces[1], o.cost() / max(a.began.Sub(a.saved), aim).Seconds()}
	a.filling = o.filling()
	if o.Stored <= burstSize {
		a.bursting = time.Time{}
	} else if a.bursting.IsZero() {
		a.bursting = a.began
	}
}

func (a *Actor) hot() bool { return min(a.paces[0], a.paces[1]) > hotPace }

// lag notes how far the store is behind.
func (a *Actor) lag(o Outcome) {
	a.ahead, a.lacked, a.unstored = o.Ahead, o.Backlog+o.Growth, float64(o.Backlog)
	a.need = a.unstored + float64(a.size)
}

// streams reports whether the actor takes cuts that are not committed at once.
func (a *Actor) streams() bool { return a.followed && a.Interval > 0 && !a.withheld }

// failsWhole reports whether the store has failed to take the cut of any [Terms.Whole].
func (p *Plan) failsWhole() bool {
	return slices.ContainsFunc(p.actors, func(a *Actor) bool { return a.Whole && a.first && a.ahead })
}

// followerPeriod returns the least time between the provisional cuts of each hot actor.
func (p *Plan) followerPeriod() time.Duration {
	var round float64
	for _, a := range p.actors {
		if a.ahead && a.followed && a.hot() {
			round += min(a.rewritten[0], a.rewritten[1])
		}
	}
	return time.Duration(round / followerRate * float64(time.Second))
}

// commitAge returns how old the actor's last commit may get while its follower has later cuts.
func (a *Actor) commitAge(now time.Time, r Rates) time.Duration {
	switch {
	case !a.Sooner || a.first:
		return 0
	case r.Commit == 0 && a.urgent:
		return aim
	case r.Commit == 0:
		return min(storeShare*a.storing, a.Interval)
	case a.Lags(now) || a.lacked > mostBacklog:
		return a.within(min(a.Interval, r.Commit))
	case a.hot():
		return r.HotCommit
	}
	return r.Commit
}

// commitDue returns when the actor's next routine commit may begin.
func (a *Actor) commitDue(now time.Time, r Rates) time.Time {
	due := later(a.committed.Add(a.commitAge(now, r)), a.recommit.until)
	// A move's next commit is about to follow. It would wait for this one, whose packs the target would lack in the blackout.
	due = later(due, a.hurriedAt.Add(followerAim))
	if a.ahead && a.Sooner && !a.first && !a.bursting.IsZero() && !a.Lags(now) && a.lacked <= mostBacklog {
		return later(due, a.bursting.Add(burstPatience))
	}
	return due
}

// streamDue returns when the actor's next cut is due if it goes to the follower, given when it is otherwise.
func (a *Actor) streamDue(due time.Time, followerPeriod time.Duration) time.Time {
	slowest := a.saved.Add(max(min(max(copyShare*a.copying, followerSoonest), followerAim), min(pauseShare*a.pause, a.Interval)))
	switch {
	case a.backoff.waits() || a.urged:
		return due
	case a.hot() && a.Sooner:
		return later(slowest, a.saved.Add(followerPeriod))
	case a.hot():
		return later(due, a.saved.Add(max(followerPeriod, followerAim)))
	case a.size > small && a.Sooner && slowest.Before(due):
		return slowest
	}
	return due
}

// schedule sets the times of the actor's next cut and commit. Unless yieldsFrom is zero, its commits have given way to failovers since then.
func (a *Actor) schedule(now time.Time, affordable, followerPeriod time.Duration, r Rates, yieldsFrom time.Time) {
	a.costly = r.Commit > 0
	due := a.due(affordable)
	a.deadline, a.commitFrom, a.spools = due, time.Time{}, false
	if a.streams() {
		a.streamAt, a.commitFrom = a.streamDue(due, followerPeriod), a.commitDue(now, r)
		if !yieldsFrom.IsZero() {
			a.commitFrom = later(a.commitFrom, later(yieldsFrom, a.committed).Add(stormPatience))
		}
		if a.streamAt.Before(due) {
			due = a.streamAt
		}
		var grace time.Duration
		if a.size <= small {
			grace = commitGrace
		}
		a.deadline, a.spools = a.streamAt, a.urged || a.ahead || a.commit != nil || a.commitFrom.After(later(now, a.streamAt.Add(grace)))
		if !a.spools {
			a.deadline, a.streamAt = later(due, a.commitFrom), a.streamAt.Add(grace)
		}
	}
	if a.asked {
		a.deadline = a.began
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// deposit returns the credit that a commit needs. As a cut does, it may borrow the rest if the actor has calmed after a burst, or is filling its state.
func (a *Actor) deposit(lendable float64) float64 {
	least := a.unstored
	if a.filling {
		least = 0
	} else if a.burst && a.rewritten[1] <= small {
		least = min(least, a.rewritten[1])
	}
	return max(least, a.unstored-lendable)
}

// awaitsCommit reports whether the actor has a provisional cut that could be committed. A request takes a cut of its own.
func (a *Actor) awaitsCommit() bool {
	return a.ahead && a.followed && !a.declined && a.commit == nil && a.phase == waiting && (!a.asked || !a.funded())
}

// beginCommit reports whether the commit of the newest cut is paid for, and if so begins it.
func (a *Actor) beginCommit(now time.Time, b *budget) bool {
	c := &commit{cut: a.saved, began: now, free: a.first, size: a.lacked}
	if !c.free {
		if a.credit < a.deposit(b.lendable(&a.account)) {
			return false
		}
		c.paid = a.unstored
		b.charge(&a.account, c.paid)
	}
	a.commit = c
	return true
}
