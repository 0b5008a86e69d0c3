package policy

import (
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

const (
	// burstTime is how long a burst goes on past obstacles.
	burstTime = 2 * time.Second
	// A checkpoint goes on for checkpointTime, and for leastBursts at least. A slow first burst may have
	// spent its time finding what the second needs.
	checkpointTime, leastBursts = 10 * time.Second, 2
	// throttledBursts is how many may be given up for the length of their pause: the last two slow the actor all they can.
	throttledBursts = 4
	// searchBursts is how many may go to finding watched files. A program that is starting adds more during a slow search.
	searchBursts = 5
	// The wait between bursts doubles from firstBackoff to lastBackoff, give or take a quarter.
	firstBackoff, lastBackoff = 20 * time.Millisecond, time.Second
	// longUnsaved is after how long without a cut being saved matters more to a routine checkpoint than a short pause.
	longUnsaved = 20 * time.Second
	// A cut that someone has asked for avoids the vDSO for vdsoTime, and one that is to move for heldVDSOTime.
	// After that, being saved matters more than fitting every kernel.
	vdsoTime, heldVDSOTime = burstTime * 3 / 4, 8 * time.Second
	// longestGrace is how long a server may get to catch up with its stopped clients.
	longestGrace = 32 * time.Millisecond
)

// A state says which plan a checkpoint awaits the outcome of.
type state int

const (
	idle           state = iota // None yet.
	beginningBurst              // BeginBurst.
	makingUp                    // A Wait that makes up for failed pauses, before an attempt that is planned already.
	attempting                  // Attempt.
	betweenTries                // A Wait after an attempt.
	endingBurst                 // EndBurst.
	betweenBursts               // A Wait after a burst.
)

// A Checkpoint is the progress of one request.
type Checkpoint struct {
	policy  *Policy
	request Request
	state   state

	began    time.Time
	bursts   int
	searches int // Those of the bursts that have gone to finding watched files.
	backoff  time.Duration

	burst   burst
	attempt attempt
}

type burst struct {
	began     time.Time
	mayBeLong bool
	// slowStops and flushLimit are the policy's as it began.
	slowStops  int
	flushLimit time.Duration
	// stopGrows says that it has ended with slow stops, which have yet to get their longest limit.
	// On a starved host a checkpoint's time is over long before they do.
	stopGrows bool
	// err is the most telling of its obstacles so far, and then its result.
	err     error
	inVDSO  pidns.HostPID   // The last thread that has stopped there.
	servers []pidns.HostPID // Those that had a backlog.
	grace   time.Duration
}

type attempt struct {
	began      time.Time
	avoidsVDSO bool // It is given up if a thread stops there.
	probe      bool // See [waste.probes].
}

// Begin starts a checkpoint. Its first plan follows the zero outcome.
func (p *Policy) Begin(r Request) *Checkpoint { return &Checkpoint{policy: p, request: r} }

// Next takes the outcome of the last plan, and returns the next. It must not be called after Finish.
func (c *Checkpoint) Next(now time.Time, o Outcome) Plan {
	switch c.state {
	case idle:
		return c.beginCut(now)
	case beginningBurst, betweenTries:
		if o.Err != nil {
			return c.endBurst(o.Err)
		}
		return c.planAttempt(now)
	case makingUp:
		if o.Err != nil {
			return c.endBurst(o.Err)
		}
		return c.beginAttempt(now)
	case attempting:
		c.learn(now, o)
		return c.afterAttempt(now, o)
	case endingBurst:
		return c.afterBurst(now, o)
	default:
		if o.Err != nil {
			return c.giveUp(fmt.Errorf("%w: %w", o.Err, c.burst.err), o)
		}
		return c.beginBurst(now)
	}
}

func (c *Checkpoint) beginCut(now time.Time) Plan {
	c.began, c.backoff = now, firstBackoff
	if c.request.Hold {
		c.policy.flush.raiseTo(LongFlush)
	}
	return c.beginBurst(now)
}

func (c *Checkpoint) beginBurst(now time.Time) Plan {
	p := c.policy
	overdue := c.request.Routine && !p.failingSince.IsZero() && now.Sub(p.failingSince) >= longUnsaved
	c.state, c.burst = beginningBurst, burst{mayBeLong: c.request.MayBeLong || overdue, slowStops: p.slowStops, flushLimit: p.flush.get()}
	return Plan{Action: BeginBurst, MayBeLong: c.burst.mayBeLong}
}

// planAttempt has a routine checkpoint first wait for the actor to make up for failed pauses, or refuses it if that is far off.
func (c *Checkpoint) planAttempt(now time.Time) Plan {
	if c.state == beginningBurst { // That may have waited for the actor's memory to load.
		c.burst.began = now
	}
	r, waste, spent := c.request, &c.policy.waste, now.Sub(c.burst.began)
	c.attempt = attempt{avoidsVDSO: (!r.Routine || r.BoundToVDSO) && spent < vdsoTime || r.Hold && spent < heldVDSOTime, probe: r.Routine && waste.probes(now)}
	lastResort := c.burst.mayBeLong && pauseWasLong(waste.last)
	switch wait := waste.wait(now); {
	case wait == 0, !r.Routine, lastResort, c.attempt.probe:
		return c.beginAttempt(now)
	case wait > checkpointTime:
		return c.endBurst(fmt.Errorf("%w (the next attempt is in %v)", waste.last, wait.Round(time.Second)))
	default:
		c.state = makingUp
		return Plan{Action: Wait, Delay: wait}
	}
}

func (c *Checkpoint) beginAttempt(now time.Time) Plan {
	c.state, c.attempt.began = attempting, now
	if c.probesFlush() {
		return Plan{Action: Attempt, FlushLimit: usualFlush}
	}
	return Plan{Action: Attempt, FlushLimit: c.policy.flush.get()}
}

func (c *Checkpoint) probesFlush() bool {
	return c.attempt.probe && obstacle.In(c.policy.waste.last, obstacle.SlowFlush)
}

// learn keeps what an attempt has shown for later ones, in this checkpoint and the next.
func (c *Checkpoint) learn(now time.Time, o Outcome) {
	p, slow := c.policy, obstacle.In(o.Err, obstacle.SlowStop)
	if c.probesFlush() && obstacle.In(o.Err, obstacle.SlowFlush) {
		return
	}
	if o.Flush != nil {
		p.flush.note(*o.Flush, c.burst.mayBeLong)
	}
	if p.sleepers.note(o.Err); o.WantedShield {
		p.sleepers.shielded = waryCuts
	}
	searched := obstacle.In(o.Err, obstacle.Searched)
	if searched {
		p.searches++
	}
	// Only a few in a row end so, and each makes the next more likely to work.
	adapts := sleeperSpoilt(o.Err) || searched && p.searches <= searchBursts || obstacle.In(o.Err, obstacle.SlowFlush) && p.flush.get() < LongFlush/2
	switch {
	case adapts:
		p.waste.forgive(now, o.Err)
	case !c.attempt.probe || !slow:
		p.waste.note(now, o.Paused, o.Err)
	}
	if o.Err == nil {
		p.slowStops, p.searches, p.late = 0, 0, lateThreads{}
	} else if slow {
		p.slowStops = weigh(p.slowStops, now.Sub(c.attempt.began))
	}
}

func (c *Checkpoint) afterAttempt(now time.Time, o Outcome) Plan {
	if o.Flush != nil || !obstacle.In(o.Err) {
		return c.endBurst(o.Err)
	}
	r, spent := &c.burst, now.Sub(c.burst.began)
	if r.err == nil || obstacle.In(r.err, obstacle.SlowStop) || !obstacle.In(o.Err, obstacle.SlowStop) {
		r.err = o.Err // A slow stop says less than what another attempt has met.
	}
	if inside := obstacle.Threads(o.Err, obstacle.InVDSO); len(inside) > 0 {
		if r.inVDSO = inside[0]; c.request.Hold {
			return c.planAttempt(now) // Its threads have run meanwhile.
		}
	} else if spent >= burstTime {
		slowStops := c.policy.slowStops
		if r.stopGrows = !c.request.Routine && !c.request.Hold && slowStops > r.slowStops && StopLimit(slowStops-1) < lastLimit; r.stopGrows {
			return c.endBurst(fmt.Errorf("%w (the next stop gets longer)", r.err))
		}
		return c.endBurst(r.err)
	}
	if obstacle.In(o.Err, obstacle.Backlog) { // A busy server always has one, unless its clients stop first.
		r.servers = union(r.servers, obstacle.Threads(o.Err, obstacle.Backlog))
		r.grace = min(max(2*r.grace, time.Millisecond), longestGrace)
	}
	// The actor gets most of the time, and the jitter keeps out of step with its loops.
	c.state = betweenTries
	return Plan{Action: Wait, Delay: 2 * o.Paused, Jitter: time.Millisecond + spent/8}
}

func (c *Checkpoint) endBurst(err error) Plan {
	c.state = endingBurst
	return Plan{Action: EndBurst, Err: err}
}

func (c *Checkpoint) afterBurst(now time.Time, o Outcome) Plan {
	c.bursts, c.burst.err = c.bursts+1, o.Err
	if o.Err == nil {
		c.policy.failingSince = time.Time{}
		return Plan{Action: Finish}
	}
	if obstacle.In(o.Err, obstacle.Searched) {
		c.searches++
	}
	if c.request.OneBurst || !c.worthAnotherBurst(now) {
		return c.giveUp(o.Err, o)
	}
	backoff := c.backoff
	c.state, c.backoff = betweenBursts, min(2*backoff, lastBackoff)
	return Plan{Action: Wait, Delay: backoff * 3 / 4, Jitter: backoff / 2}
}

// worthAnotherBurst holds while the checkpoint has time, and after that if the last burst has made the next more likely to work.
func (c *Checkpoint) worthAnotherBurst(now time.Time) bool {
	err := c.burst.err
	switch {
	case c.burst.stopGrows, c.policy.flush.get() > c.burst.flushLimit, obstacle.In(err, obstacle.GrowingPause),
		obstacle.In(err, obstacle.LongPause) && c.bursts < throttledBursts,
		obstacle.In(err, obstacle.Searched) && c.searches < searchBursts,
		sleeperSpoilt(err) && c.bursts <= mostSpoilt:
		return true
	}
	return obstacle.In(err) && (c.bursts < leastBursts || now.Sub(c.began) < checkpointTime)
}

// giveUp ends a checkpoint that has taken no cut.
func (c *Checkpoint) giveUp(err error, last Outcome) Plan {
	if c.policy.failingSince.IsZero() && !last.CalledOff {
		c.policy.failingSince = c.began
	}
	return Plan{Action: Finish, Err: err}
}

func pauseWasLong(err error) bool { return obstacle.In(err, obstacle.LongPause, obstacle.GrowingPause) }
