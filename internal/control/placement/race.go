package placement

import "time"

// A start that lags gets a rival: a standby on a second worker. If that is ready first, the first worker is told to give the actor
// up, and the rest is as after any instance that has ended. So only frozen copies race. See journal/slow-workers.md.

const (
	// A start lags after lagAfter and the time that its memory takes at lagRate bytes a second.
	lagAfter, lagRate = 10 * time.Second, 200 << 20
	// A hot actor's follower has adoptionTime more. It may be storing a cut that is minutes younger than a rival's, which takes it up to 45 s.
	adoptionTime = 35 * time.Second
	// salvageTime is how long a Salvage may take. Its actor does not run meanwhile, so its worker gives up sooner.
	salvageTime = 35 * time.Second
	// rivalLife is for how long a rival is kept, if the actor neither runs nor is given up.
	rivalLife = 5 * time.Minute
)

// laggard returns the lease under which an actor is being restored, if any, and from when on that lags.
func (a *actor) laggard() (*tenure, time.Duration) {
	switch c := a.command; {
	case a.at == nil && a.Started && c != nil && c.Kind == Start:
		from := c.sent + lagAfter + time.Duration(c.memory/lagRate)*time.Second
		if n := c.worker.node; c.hot && n.Name == a.Follower || a.failover.cut == cutHeld && n.Name == a.CutHolder {
			from += adoptionTime
		}
		return c.worker, from
	case a.at != nil && a.crawls && a.failover.failedOver:
		return a.at, 0
	}
	return nil, 0
}

// race takes an actor's race one step further, and reports whether it has a rival.
func (fo *failovers) race(a *actor) bool {
	t, from := a.laggard()
	if sb := a.failover.standby; sb != nil && sb.rival() {
		switch {
		case sb.failed() || sb.command.target.silent || fo.s.wantsRest(a) || a.at != nil && t == nil || fo.s.now > sb.command.sent+rivalLife:
			fo.dismiss(a, nil)
		case t != nil && sb.state == copyReady && sb.role == racing && (a.command == nil || a.command.Kind == Start):
			sb.role = wonRace
			fo.overtake(a, t)
			fallthrough
		default:
			return true
		}
	}
	if t == nil || a.failover.standby != nil || fo.s.wantsRest(a) || t.node.evicting() || !fo.s.answers(t) {
		return false
	}
	if at := max(from, a.failover.raceAt); fo.s.now < at {
		fo.s.timers.Set(a, at)
		return false
	}
	a.failover.raceAt = fo.s.now + lagAfter
	fo.s.timers.Set(a, a.failover.raceAt)
	return fo.enterRival(a, t)
}

// enterRival reports whether it has found a worker. If many lag, the cause is the store, and rivals would add to its load.
func (fo *failovers) enterRival(a *actor, t *tenure) bool {
	if fo.s.scarce() || fo.s.Storm() || !fo.s.admit(&fo.lagging, t.node, nil) {
		return false
	}
	need, epoch := a.need(), a.epoch
	if c := a.command; a.at == nil {
		need.not, need.features, epoch = t.node, c.needs, c.Epoch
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
