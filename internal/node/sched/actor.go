package sched

import "time"

// Terms say how an actor wants to be saved.
type Terms struct {
	// Interval is the age that its last commit may reach. With 0 it is saved only on request.
	Interval time.Duration
	// Sooner lets the scheduler keep it younger than that.
	Sooner bool
	// Phase, in [0, 1), spreads the first cuts of actors that start together.
	Phase float64
	// Unsaved is for how long it has been running since its last commit when it joins.
	Unsaved time.Duration
	// Followed is as in [Plan.Followed]. Ahead says that an earlier worker has left it cuts that the store lacks.
	Followed, Ahead bool
	// Whole says that its first cut holds all of its memory, as each does after a restart of the worker.
	// Through the spool, all of those would be sent twice. So they wait for their turn at the store, unless that fails one.
	Whole bool
}

// A Kind is a sort of job.
type Kind int

// The kinds. A node runs one job at a time of each kind after Cut.
const (
	Cut     Kind = iota // a checkpoint
	Load                // fetching the rest of a restored volume
	Compact             // emptying packs that are mostly dead
	kinds
	// Commit is that of an actor's newest provisional cut. An actor runs one at a time.
	Commit = kinds
)

// A Job is work that has been admitted.
type Job struct {
	Actor *Actor
	Kind  Kind
	// Limit, if not 0, admits a cut only if it would store fewer bytes than that.
	Limit uint64
	// Provisional says that no commit follows a cut at once.
	Provisional bool
	// Whole says that it is the one of [Terms.Whole].
	Whole bool
	// Urgent says that it answers [Plan.Urge], and so is taken however little the actor has done.
	Urgent bool
}

// An Outcome is how a cut ended. The zero value is one that was called off.
type Outcome struct {
	Committed, Failed bool
	// Provisional says that it has gone to the spool, and Committing that its commit has begun. [Plan.Committed] must then follow.
	Provisional, Committing bool
	// Ahead says that the store lacks the actor's newest cut. Its commit would store Backlog bytes in place of others, and Growth more.
	Ahead           bool
	Backlog, Growth uint64
	// Unchanged says that no cut was needed, as the last one still holds.
	Unchanged bool
	// Used is all the processor time that the actor has had.
	Used time.Duration
	// Stored is what it uploaded, and Grown the part by which the actor is larger than ever before.
	Stored, Grown uint64
	// Pause is how long it stopped the actor, and Faults what the tracking of its pages had cost that.
	Pause, Faults time.Duration
}

// cost returns the bytes that count against the budget.
func (o Outcome) cost() float64 { return float64(o.Stored - min(o.Grown, o.Stored)) }

// filling reports whether the actor is still filling its state.
func (o Outcome) filling() bool { return o.Grown > small+o.Stored/16 }

// A phase is how far an actor's checkpoint has come.
type phase int

const (
	waiting phase = iota
	admitted
	cutting
	uploading
)

// An Actor is one running instance, as a [Plan] knows it.
type Actor struct {
	Terms
	account
	stream
	urgency
	stake
	// Grant is for the plan's driver.
	Grant func(Job)

	phase phase
	// began is when the present or last cut was admitted, and saved when the last good one was.
	began, saved time.Time
	// captured is when the present cut began to upload.
	captured time.Time
	// asked says that somebody waits, hurried that the cut is for a move, and first that none has committed.
	asked, hurried, first bool
	// answering says that somebody asked for the present or last cut, which began at answered.
	answering bool
	answered  time.Time
	// probe is when to look again whether it has changed less than its last cut makes expected.
	probe time.Time
	// quiet says that the actor has stopped working since its last cut.
	quiet bool
	// resting says that it was unchanged when last due.
	resting bool
	// ready is since when nothing of its own has kept the cut back, or zero.
	ready time.Time
	// backoff follows a cut's failure.
	backoff backoff
	// costly says that the store's commits are too dear to be made sooner than the interval asks.
	costly bool

	// size is the bytes expected of the present or next cut, of which it has sent and paid so many.
	size, sent uint64
	paid       float64
	// grown is by about how many stored bytes it has grown since its last cut, as far as the plan has heard.
	grown uint64
	// repeated is what its last cut stored, less its growth since the cut before.
	repeated uint64
	// Running averages of a cut's time, its pause, the time from its start to its commit, and a small one's time in the store.
	effort, pause, latency, storing time.Duration

	// faults are those of its last two cuts. The lesser counts, so that one burst delays nothing.
	faults [2]time.Duration

	// wants has the time at which each kind of background job was asked for, or zero.
	wants [kinds]time.Time
}

// A backoff puts off what has failed. The zero value puts off nothing.
type backoff struct {
	wait  time.Duration
	until time.Time
}

func (b *backoff) fail(now time.Time, most time.Duration) {
	b.wait = min(max(2*b.wait, aim), max(most, aim))
	b.until = now.Add(b.wait)
}

func (b backoff) waits() bool { return b.wait > 0 }

// sooner reports whether the actor is cut more often than its interval asks.
func (a *Actor) sooner() bool { return a.Sooner && (a.followed || !a.costly) }

// period returns the time between the actor's cuts, given the least that the node can afford.
func (a *Actor) period(affordable time.Duration) time.Duration {
	age := a.Interval
	if a.sooner() {
		least := max(a.deserved(), affordable, pauseShare*(a.pause+min(a.faults[0], a.faults[1])))
		if !a.followed { // Otherwise a slow store spaces only the commits.
			least = max(least, storeShare*a.storing)
		}
		age = min(age, least)
	}
	return a.within(age)
}

// within returns the time between commits that keeps the last one within an age.
func (a *Actor) within(age time.Duration) time.Duration { return age - min(a.latency, age/8) }

// noteStoring takes the time that the store has needed for a small commit.
func (a *Actor) noteStoring(took time.Duration) {
	a.storing = smooth(a.storing, min(took, a.Interval/storeShare))
}

// due returns when the next routine cut should begin, or zero if never.
func (a *Actor) due(affordable time.Duration) time.Time {
	period := a.period(affordable)
	switch {
	case a.Interval == 0:
		return time.Time{}
	case a.backoff.waits():
		return a.backoff.until
	case a.urged:
		return a.began
	case a.first:
		period -= time.Duration(0.8 * a.Phase * float64(period))
	case a.quiet: // The pause is free now, and the state stays saved for as long as the actor waits.
		period /= 2
	}
	return a.saved.Add(period)
}

// funded reports whether the budget allows a cut of the expected size.
// A request overdraws the account, unless the last cut was a recent one too and has not been paid for.
func (a *Actor) funded() bool { return a.lack() < 1 || a.asked && (a.credit >= 0 || !a.answering) }

// backlog returns the bytes that a large cut has still to send, or a part of them while it is being taken.
func (a *Actor) backlog(now time.Time) uint64 {
	if a.phase == waiting || a.provisional || a.size <= small || a.phase != uploading && now.Sub(a.began) >= patience {
		return 0
	}
	if a.phase != uploading {
		return a.size / overlap
	}
	return a.size - min(a.sent, a.size)
}

// overtaking reports whether its cut is one that has not waited for the link.
func (a *Actor) overtaking() bool { return a.phase > admitted && (a.hurried || a.answering) }

// computing reports whether its cut is using a processor.
func (a *Actor) computing(now time.Time) bool {
	return (a.phase == admitted || a.phase == cutting) && now.Sub(a.began) < longCut
}
