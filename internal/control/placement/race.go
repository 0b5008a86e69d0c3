package placement

import "time"

// A start that lags gets a rival: a standby on a second worker. If that is ready first, the first worker is told to give the actor
// up, and the rest is as after any instance that has ended. So only frozen copies race. See journal/slow-workers.md.
// A follower's cut that is late gets a rival too. That has only the last generation, so it waits until the cut's time is up.

const (
	// A start lags after lagAfter and the time that its memory takes at lagRate bytes a second.
	lagAfter, lagRate = 10 * time.Second, 200 << 20
	// rivalLife is for how long a rival is kept, if the actor neither runs nor is given up.
	rivalLife = 5 * time.Minute
)

// laggard returns the lease under which an actor is being restored, if any, and from when on that lags.
func (a *actor) laggard() (*tenure, time.Duration) {
	switch c := a.command; {
	case a.at == nil && a.Started && c.takesHead():
		return c.worker, c.sent + lagAfter + time.Duration(c.memory/lagRate)*time.Second
	case a.at != nil && a.crawls && a.failover.failedOver:
		return a.at, 0
	}
	return nil, 0
}

// race takes an actor's race one step further, and reports whether it has a rival.
func (fo *failovers) race(a *actor) bool {
	t, from := a.laggard()
	holder := fo.awaited(a)
	if sb := a.failover.standby; sb != nil && sb.rival() {
		switch {
		case sb.failed() || sb.command.target.silent || fo.s.wantsRest(a) || a.at != nil && t == nil || fo.s.now > sb.command.sent+rivalLife:
			fo.dismiss(a, nil)
		case t != nil && holder == nil && sb.state == copyReady && sb.role == racing && (a.command == nil || a.command.takesHead()):
			sb.role = wonRace
			fo.overtake(a, t)
			fallthrough
		default:
			return true
		}
	}
	var slow *node
	switch {
	case a.failover.standby != nil || fo.s.wantsRest(a):
	case holder != nil && a.failover.cutWait.late():
		slow, from = holder, 0
	case holder == nil && t != nil && !t.node.evicting() && fo.s.answers(t):
		slow = t.node
	}
	if slow == nil {
		return false
	}
	if at := max(from, a.failover.raceAt); fo.s.now < at {
		fo.s.timers.Set(a, at)
		return false
	}
	a.failover.raceAt = fo.s.now + lagAfter
	fo.s.timers.Set(a, a.failover.raceAt)
	if fo.s.scarce() || fo.s.Storm() {
		return false
	}
	// If many lag, the cause is the store, and rivals would add to its load. But the last generation of each late cut may soon be needed.
	if holder == nil && !fo.s.admit(&fo.lagging, slow, nil) {
		return false
	}
	return fo.enterRival(a, slow)
}

// enterRival reports whether it has found a worker other than the slow one.
func (fo *failovers) enterRival(a *actor, slow *node) bool {
	need, epoch := a.need(), a.epoch
	if h := a.failover.cutWait.head; a.at == nil && h != nil {
		need.not, need.features = slow, h.Needs
	}
	if c := a.command; a.at == nil && c.takesHead() {
		need.not, need.features, epoch = slow, c.needs, c.Epoch
		// The Start may have taken the head. A Prepare for the wrong epoch is stale at once, and the other is tried then.
		if a.failover.guessed = !a.failover.guessed; a.failover.guessed {
			a.failover.raceAt = fo.s.now
		} else if c.From != c.To {
			epoch++
		}
	}
	to, err := fo.s.place(need)
	if err != nil || fo.s.now < to.slowUntil {
		return false
	}
	a.standBy(fo.s.post(a, Command{Kind: Prepare, Epoch: epoch, worker: to.current, target: to.current}))
	a.failover.standby.role = racing
	return true
}

// overtake has the worker that has lost the race give the actor up.
func (fo *failovers) overtake(a *actor, t *tenure) {
	epoch := a.epoch
	if c := a.command; c != nil {
		if epoch = c.Epoch; c.From != c.To {
			epoch++
		}
		fo.s.abandon(a)
	}
	fo.s.send(a, Command{Kind: Evict, Epoch: epoch, Lags: true, worker: t})
}
