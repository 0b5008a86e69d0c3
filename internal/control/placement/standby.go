package placement

import "time"

// Standbys are made for as many silent workers at once as may fail over: a twentieth of the fleet, or three. A worker that
// proves dead frees its place at once. One that comes back does not, since overload causes false alarms and standbys add
// to it. Those places come free at a steady rate: all of them in falseAlarmPeriod.
const falseAlarmPeriod = time.Minute

// A standby is a frozen copy of an actor whose worker has fallen silent. Nothing depends on it: it
// runs only through a Start like any other, and expires in the end.
type standby struct {
	// command is the Prepare that has asked for it.
	command Command
	// failed says that there is no copy, and that no other is tried during this silence.
	failed bool
	// unknown says that there may be one all the same.
	unknown bool
	// answered says that the Prepare is over.
	answered bool
	// listed is the version of the last report that has had the finished copy, or 0.
	listed uint64
	// rival says that it races a start on a worker that is not silent, and won that this has been told to give up.
	rival, won bool
}

// hearSilences has the actors of workers that fall silent, or come back, looked at.
func (s *Scheduler) hearSilences() {
	for _, silence := range s.grantor.Silences() {
		t := s.tenure(silence.Owner)
		t.silent, t.covered = silence.Silent, false
		s.touchAll(t.running, t.held, t.standbys)
		for a := range t.running { // All must count before the first is given a standby.
			s.reclaim(a)
		}
		if t.silent {
			t.node.silentAt = s.now - silence.For
			if silence.Voted { // No report will come.
				delete(s.awaited, t.owner)
			}
		} else {
			t.node.silentAt = 0
			s.ready.Commands, t.drops = append(s.ready.Commands, t.drops...), nil
		}
	}
}

// tend keeps a standby for an actor for just as long as it looks about to fail over.
func (s *Scheduler) tend(a *actor) {
	if s.race(a) {
		return
	}
	t := a.at
	if t == nil {
		t = a.holder
	}
	if sb := a.standby; sb != nil && (sb.command.Epoch != a.epoch || sb.command.target.silent) {
		s.dismiss(a, nil) // Workers often die together.
	}
	switch {
	case s.wantsRest(a) || (a.at != nil || s.answers(t)) && !t.silent: // A new leader has yet to miss a holder.
		s.dismiss(a, nil)
	case t == nil || !t.silent:
	case a.standby != nil:
		if a.pace == idle && !a.hot && s.scarce() { // It is from before the other deaths were known.
			s.dismiss(a, nil)
		}
	case !a.hot && s.scarce(), !s.alarmed(t.node) && !s.cover(t): // Only its head tells whether it should have that room.
		s.timers.Set(a, s.now+time.Second)
	default:
		need := a.need()
		need.not = nil
		s.prefer(&need, a, t.node)
		if to, err := s.place(need); err == nil && to != t.node {
			a.standBy(s.post(a, Command{Kind: Prepare, Epoch: a.epoch, worker: to.current, target: to.current}))
		}
	}
}

func (a *actor) standBy(prepare Command) {
	a.standby = &standby{command: prepare}
	prepare.target.node.expect(&prepare, 1)
	prepare.target.standbys[a] = struct{}{}
}

// sightStandbys takes the copies in a report. One that an earlier report had and this one lacks is gone, and so is its
// claim to that worker's memory. A report that crosses a Drop brings such a copy back.
func (s *Scheduler) sightStandbys(t *tenure, r *Report) {
	for _, in := range r.Standbys {
		s.inherit(t, in)
		if a := s.actors[in.ID]; a != nil && a.standby != nil && a.standby.command.target == t && a.standby.answered {
			a.standby.listed = r.Version
		}
	}
	for _, a := range t.standbys.sorted() {
		if sb := a.standby; sb.listed != 0 && sb.listed < r.Version && !sb.failed {
			sb.failed, sb.unknown = true, true
			t.node.expect(&sb.command, -1)
			s.touch(a)
		}
	}
}

// inherit takes a worker's word for a copy, which an earlier leader may have asked for.
func (s *Scheduler) inherit(t *tenure, in Instance) {
	prepare := Command{Kind: Prepare, ID: in.ID, Epoch: in.Epoch, Address: t.node.Address, To: t.owner, worker: t, target: t}
	switch a := s.actors[in.ID]; {
	case a != nil && (a.standby != nil && a.standby.command.target == t || a.command != nil && a.command.worker == t):
	case a == nil || a.standby != nil || in.Epoch < a.epoch || in.Epoch > a.epoch && a.at != nil:
		s.drop(prepare)
	default:
		a.epoch = in.Epoch
		a.standBy(prepare)
		a.standby.answered = true
		s.touch(a)
	}
}

// cover reports whether a silent lease's actors may have standbys.
func (s *Scheduler) cover(t *tenure) bool {
	if !t.covered {
		after := max(s.coverDebt, s.now) + s.coverCost()
		if t.covered = after <= s.now+falseAlarmPeriod; t.covered {
			s.coverDebt = after
		}
	}
	return t.covered
}

func (s *Scheduler) coverCost() time.Duration {
	return falseAlarmPeriod / time.Duration(s.share())
}

// prepared takes the result of a standby's Prepare.
func (s *Scheduler) prepared(a *actor, r Result) {
	if a.standby.answered = true; a.standby.rival {
		s.touch(a)
	}
	if c := &a.standby.command; r.Outcome != Done {
		a.standby.failed, a.standby.unknown = true, r.Outcome == Unanswered
		c.target.node.expect(c, -1)
		if r.Outcome == Failed && !c.Storm {
			a.avoid(c.target.node)
		}
	} else { // From now on the worker counts that memory itself.
		n := c.target.node
		n.incomingMemory, n.MemoryFree, c.memory = n.incomingMemory-c.memory, n.MemoryFree-c.memory, 0
	}
}

// successor returns the worker that has a frozen copy of an actor, if that can take it.
func (s *Scheduler) successor(a *actor) *node {
	if a.standby == nil || a.standby.failed {
		return nil
	}
	t, need := a.standby.command.target, a.need()
	need.resident = true
	if t != t.node.current || t.node.StoreAway || s.misfit(t.node, need) != "" {
		return nil
	}
	return t.node
}

// dismiss forgets an actor's standby, and ends its copy unless that is on heir.
func (s *Scheduler) dismiss(a *actor, heir *node) {
	sb := a.standby
	if sb == nil {
		return
	}
	t := sb.command.target
	delete(t.standbys, a)
	if a.standby = nil; sb.failed {
		if sb.unknown && t.node != heir {
			s.drop(sb.command)
		}
		return
	}
	t.node.expect(&sb.command, -1)
	if t.node != heir {
		s.drop(sb.command)
		if !sb.answered { // The Drop may overtake it.
			s.unwanted[sb.command.Token] = sb.command
		}
	} else if !sb.answered && sb.command.Storm { // Unless it has begun, it would only hold up Starts.
		s.ready.Abandoned = append(s.ready.Abandoned, sb.command.Token)
	}
}

// drop ends the copy that prepare has asked for, as soon as its worker can be reached.
func (s *Scheduler) drop(prepare Command) {
	s.tokens++
	c, t := prepare, prepare.target
	if c.Kind, c.Token = Drop, s.tokens; t.silent {
		t.drops = append(t.drops, c)
	} else {
		s.ready.Commands = append(s.ready.Commands, c)
	}
}
