package placement

import "time"

// A start that lags gets a rival: a standby on a second worker. If that is ready first, the first worker is told to give the actor
// up, and the rest is as after any instance that has ended. So only frozen copies race. See journal/slow-workers.md.

const (
	// A start lags after lagAfter and the time that its memory takes at lagRate bytes a second.
	lagAfter, lagRate = 10 * time.Second, 200 << 20
	// A hot actor's follower has adoptionTime more. It may be storing a cut that is minutes younger than a rival's.
	adoptionTime = 25 * time.Second
	// rivalLife is for how long a rival is kept, if the actor neither runs nor is given up.
	rivalLife = 5 * time.Minute
)

// laggard returns the lease under which an actor is being restored, if any, and from when on that lags.
func (a *actor) laggard() (*tenure, time.Duration) {
	switch c := a.command; {
	case a.at == nil && a.Started && c != nil && c.Kind == Start:
		from := c.sent + lagAfter + time.Duration(c.memory/lagRate)*time.Second
		if n := c.worker.node; c.hot && n.Name == a.Follower || !a.stored && n.Name == a.CutHolder {
			from += adoptionTime
		}
		return c.worker, from
	case a.at != nil && a.crawls && a.failedOver:
		return a.at, 0
	}
	return nil, 0
}

// race takes an actor's race one step further, and reports whether it has a rival.
func (s *Scheduler) race(a *actor) bool {
	t, from := a.laggard()
	if sb := a.standby; sb != nil && sb.rival {
		switch {
		case sb.failed || sb.command.target.silent || s.wantsRest(a) || a.at != nil && t == nil || s.now > sb.command.sent+rivalLife:
			s.dismiss(a, nil)
		case t != nil && sb.answered && !sb.won && (a.command == nil || a.command.Kind == Start):
			sb.won = true
			s.overtake(a, t)
			fallthrough
		default:
			return true
		}
	}
	if t == nil || a.standby != nil || s.wantsRest(a) || t.node.evicting() || !s.answers(t) {
		return false
	}
	if at := max(from, a.raceAt); s.now < at {
		s.timers.Set(a, at)
		return false
	}
	a.raceAt = s.now + lagAfter
	s.timers.Set(a, a.raceAt)
	return s.enterRival(a, t)
}

// enterRival reports whether it has found a worker. If many lag, the cause is the store, and rivals would add to its load.
func (s *Scheduler) enterRival(a *actor, t *tenure) bool {
	if s.scarce() || s.Storm() || !s.admit(&s.lagging, t.node, nil) {
		return false
	}
	need, epoch := a.need(), a.epoch
	if c := a.command; a.at == nil {
		need.not, need.features, epoch = t.node, c.needs, c.Epoch
		// The Start may have taken the head. A Prepare for the wrong epoch is stale at once, and the other is tried then.
		if a.guessed = !a.guessed; a.guessed {
			a.raceAt = s.now
		} else if c.From != c.To {
			epoch++
		}
	}
	to, err := s.place(need)
	if err != nil || s.now < to.slowUntil {
		return false
	}
	a.standBy(s.post(a, Command{Kind: Prepare, Epoch: epoch, worker: to.current, target: to.current}))
	a.standby.rival = true
	return true
}

// overtake has the worker that has lost the race give the actor up.
func (s *Scheduler) overtake(a *actor, t *tenure) {
	epoch := a.epoch
	if c := a.command; c != nil {
		if epoch = c.Epoch; c.From != c.To {
			epoch++
		}
		s.abandon(a)
	}
	s.send(a, Command{Kind: Evict, Epoch: epoch, Lags: true, worker: t})
}
