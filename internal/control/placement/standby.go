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
	state   copyState
	role    standbyRole
	// listed is the version of the last report that has had the finished copy, or 0.
	listed uint64
}

// A copyState is what the leader knows of a standby's frozen copy.
type copyState int

const (
	copyPreparing copyState = iota // The Prepare is under way.
	copyReady
	copyRefused // The Prepare has left no copy.
	copyInDoubt // The Prepare went unanswered, or a report has ceased to list the copy. One may exist all the same.
)

// A standbyRole is the reason for a standby.
type standbyRole int

const (
	coversSilence standbyRole = iota // The actor's worker has missed renewals.
	racing                           // A start lags on a worker that is not silent.
	wonRace                          // The lagging worker has been told to give the actor up.
)

// failed reports whether the copy is of no use. No other is tried during the same silence.
func (sb *standby) failed() bool { return sb.state == copyRefused || sb.state == copyInDoubt }

func (sb *standby) answered() bool { return sb.state != copyPreparing }

func (sb *standby) rival() bool { return sb.role != coversSilence }

// hearSilences has the actors of workers that fall silent, or come back, looked at.
func (fo *failovers) hearSilences() {
	for _, silence := range fo.s.grantor.Silences() {
		t := fo.s.tenure(silence.Owner)
		t.silent, t.covered = silence.Silent, false
		fo.s.touchAll(t.running, t.held, t.standbys)
		for a := range t.running { // All must count before the first is given a standby.
			fo.s.reclaim(a)
		}
		if t.silent {
			t.node.silentAt = fo.s.now - silence.For
			if silence.Voted { // No report will come.
				delete(fo.s.awaited, t.owner)
			}
		} else {
			t.node.silentAt = 0
			fo.s.ready.Commands, t.drops = append(fo.s.ready.Commands, t.drops...), nil
		}
	}
}

// tend keeps a standby for an actor for just as long as it looks about to fail over.
func (fo *failovers) tend(a *actor) {
	if fo.race(a) {
		return
	}
	t := a.at
	if t == nil {
		t = a.holder
	}
	if sb := a.failover.standby; sb != nil && (sb.command.Epoch != a.epoch || sb.command.target.silent) {
		fo.dismiss(a, nil) // Workers often die together.
	}
	switch {
	case fo.s.wantsRest(a) || (a.at != nil || fo.s.answers(t)) && !t.silent: // A new leader has yet to miss a holder.
		fo.dismiss(a, nil)
	case t == nil || !t.silent:
	case a.failover.standby != nil:
		if a.pace == idle && !a.hot && fo.s.scarce() { // It is from before the other deaths were known.
			fo.dismiss(a, nil)
		}
	case !a.hot && fo.s.scarce(), !fo.s.alarmed(t.node) && !fo.cover(t): // Only its head tells whether it should have that room.
		fo.s.timers.Set(a, fo.s.now+time.Second)
	default:
		need := a.need()
		need.not = nil
		fo.prefer(&need, a, t.node)
		if to, err := fo.s.place(need); err == nil && to != t.node {
			a.standBy(fo.s.post(a, Command{Kind: Prepare, Epoch: a.epoch, worker: to.current, target: to.current}))
		}
	}
}

func (a *actor) standBy(prepare Command) {
	a.failover.standby = &standby{command: prepare}
	prepare.target.node.expect(&prepare, 1)
	prepare.target.standbys[a] = struct{}{}
}

// sightStandbys takes the copies in a report. One that an earlier report had and this one lacks is gone, and so is its
// claim to that worker's memory. A report that crosses a Drop brings such a copy back.
func (fo *failovers) sightStandbys(t *tenure, r *Report) {
	for _, in := range r.Standbys {
		fo.inherit(t, in)
		if a := fo.s.actors[in.ID]; a != nil && a.failover.standby != nil && a.failover.standby.command.target == t && a.failover.standby.answered() {
			a.failover.standby.listed = r.Version
		}
	}
	for _, a := range t.standbys.sorted() {
		if sb := a.failover.standby; sb.listed != 0 && sb.listed < r.Version && !sb.failed() {
			sb.state = copyInDoubt
			t.node.expect(&sb.command, -1)
			fo.s.touch(a)
		}
	}
}

// inherit takes a worker's word for a copy, which an earlier leader may have asked for.
func (fo *failovers) inherit(t *tenure, in Instance) {
	prepare := Command{Kind: Prepare, ID: in.ID, Epoch: in.Epoch, Address: t.node.Address, To: t.owner, worker: t, target: t}
	switch a := fo.s.actors[in.ID]; {
	case a != nil && (a.failover.standby != nil && a.failover.standby.command.target == t || a.command != nil && a.command.worker == t):
	case a == nil || a.failover.standby != nil || in.Epoch < a.epoch || in.Epoch > a.epoch && a.at != nil:
		fo.drop(prepare)
	default:
		a.epoch = in.Epoch
		a.standBy(prepare)
		a.failover.standby.state = copyReady
		fo.s.touch(a)
	}
}

// cover reports whether a silent lease's actors may have standbys.
func (fo *failovers) cover(t *tenure) bool {
	if !t.covered {
		after := max(fo.coverDebt, fo.s.now) + fo.coverCost()
		if t.covered = after <= fo.s.now+falseAlarmPeriod; t.covered {
			fo.coverDebt = after
		}
	}
	return t.covered
}

func (fo *failovers) coverCost() time.Duration {
	return falseAlarmPeriod / time.Duration(fo.s.share())
}

// leaseEnded frees the place of a silence that was no false alarm.
func (fo *failovers) leaseEnded(t *tenure) {
	if t.covered && len(t.running)+len(t.held) > 0 {
		fo.coverDebt -= fo.coverCost()
	}
}

// prepareDone takes the result of any command, and acts on that of a Prepare. The actor is nil if it has been forgotten.
func (fo *failovers) prepareDone(a *actor, token uint64, r Result) {
	if prepare, ok := fo.unwanted[token]; ok {
		delete(fo.unwanted, token)
		if r.Outcome == Done && (a == nil || a.failover.standby == nil) {
			fo.drop(prepare)
		}
	}
	if a != nil && a.failover.standby != nil && a.failover.standby.command.Token == token {
		fo.prepared(a, r)
	}
}

// prepared takes the result of a standby's Prepare.
func (fo *failovers) prepared(a *actor, r Result) {
	if a.failover.standby.rival() {
		fo.s.touch(a)
	}
	if c := &a.failover.standby.command; r.Outcome != Done {
		a.failover.standby.state = copyRefused
		if r.Outcome == Unanswered {
			a.failover.standby.state = copyInDoubt
		}
		c.target.node.expect(c, -1)
		if r.Outcome == Failed && !c.Storm {
			a.avoid(c.target.node)
		}
	} else { // From now on the worker counts that memory itself.
		a.failover.standby.state = copyReady
		n := c.target.node
		n.incomingMemory, n.MemoryFree, c.memory = n.incomingMemory-c.memory, n.MemoryFree-c.memory, 0
		n.incomingSwap, n.SwapFree, c.swap = n.incomingSwap-c.swap, n.SwapFree-c.swap, 0
	}
}

// successor returns the worker that has a frozen copy of an actor, if that can take it.
func (fo *failovers) successor(a *actor) *node {
	if a.failover.standby == nil || a.failover.standby.failed() {
		return nil
	}
	t, need := a.failover.standby.command.target, a.need()
	need.resident = true
	if t != t.node.current || t.node.StoreAway || fo.s.misfit(t.node, need) != "" {
		return nil
	}
	return t.node
}

// dismiss forgets an actor's standby, and ends its copy unless that is on heir.
func (fo *failovers) dismiss(a *actor, heir *node) {
	sb := a.failover.standby
	if sb == nil {
		return
	}
	t := sb.command.target
	delete(t.standbys, a)
	a.failover.standby = nil
	if t.node == heir {
		a.failover.bequeathed = &sb.command
	}
	if sb.failed() {
		if sb.state == copyInDoubt && t.node != heir {
			fo.drop(sb.command)
		}
		return
	}
	t.node.expect(&sb.command, -1)
	if t.node != heir {
		fo.drop(sb.command)
		if !sb.answered() { // The Drop may overtake it.
			fo.unwanted[sb.command.Token] = sb.command
		}
	} else if !sb.answered() && sb.command.Storm { // Unless it has begun, it would only hold up Starts.
		fo.s.ready.Abandoned = append(fo.s.ready.Abandoned, sb.command.Token)
	}
}

// drop ends the copy that prepare has asked for, as soon as its worker can be reached.
func (fo *failovers) drop(prepare Command) {
	fo.s.tokens++
	c, t := prepare, prepare.target
	if c.Kind, c.Token = Drop, fo.s.tokens; t.silent {
		t.drops = append(t.drops, c)
	} else {
		fo.s.ready.Commands = append(fo.s.ready.Commands, c)
	}
}
