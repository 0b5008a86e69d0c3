package placement

import "time"

// failovers decides which worker takes an actor over, and gets that worker ready. It does no I/O, and has four jobs:
//
//   - follow.go and deal.go choose each actor's follower;
//   - salvage.go keeps the head for the worker that holds the newest cut, for as long as cut_wait.go allows;
//   - standby.go keeps a frozen copy while the actor's worker is silent;
//   - race.go gives a start that lags a rival.
//
// The scheduler owns actors, workers and leases, and sends every Start. See journal/failover-states.md.
type failovers struct {
	s *Scheduler
	// billed and near are [Config.BilledStore] and [Config.NearFollowers].
	billed, near bool
	// fed has the followers that were being sent cuts at the last round, and hotWaits says that a hot actor's has since been reported slow, or has taken it over.
	fed      map[*node]bool
	hotWaits bool
	// byAddress caches the results of workerAt.
	byAddress map[string]*node
	// coverDebt is when all the silences that got standbys will have been forgiven.
	coverDebt time.Duration
	// unwanted has, by token, each Prepare under way whose standby has been dismissed.
	unwanted map[uint64]Command
	// watches has the tokens of the Reads under way that go beside a Start or a Salvage.
	watches map[uint64]bool
	// lagging rations the workers whose starts may have rivals at once.
	lagging ration
}

func newFailovers(s *Scheduler, c Config) *failovers {
	return &failovers{s: s, billed: c.BilledStore, near: c.NearFollowers, unwanted: map[uint64]Command{}, watches: map[uint64]bool{}, byAddress: map[string]*node{}}
}

// A failover is one actor's part of [failovers]. A new leader begins with the zero value.
type failover struct {
	cut     cutState
	cutWait cutWait
	// newHolder, unless it is nil, is the last worker to have begun to report a cut, which was of newEpoch.
	newHolder *node
	newEpoch  uint64
	// rival is the latest of the cuts that first reports have had, while the record's CutHolder has not reported its own.
	rival heldCut
	// renamed says that an owner has named another holder in this term. That one may have told its sequence before it became the holder again.
	renamed bool
	// ownerDue is until when the owner may yet name newHolder. It is 0 once it has.
	ownerDue time.Duration
	slow     slowFollowers
	// standby is nil unless a worker has been asked for a frozen copy.
	standby *standby
	// bequeathed, unless it is nil, is the Prepare of the last copy that was left to a Start, which may never arrive.
	bequeathed *Command
	// failedOver says that the actor's last Start replaced an instance whose lease had ended.
	failedOver bool
	// raceAt is when the actor may next get a rival. Guessed says that the last rival was for the head as the Start had found it.
	raceAt  time.Duration
	guessed bool
}

// A cutState says where an actor's newest cut is, by its owner's last report.
type cutState int

const (
	cutHeld   cutState = iota // The record's CutHolder, if it names one, may have a cut that the store lacks.
	cutStored                 // No worker has anything to add to the store.
)

// ran ends the wait for the cut's holder, and any copy that is left elsewhere: the lease t has reported the actor.
func (fo *failovers) ran(a *actor, t *tenure) {
	if c := a.failover.bequeathed; c != nil && c.target != t {
		fo.drop(*c)
	}
	a.failover.cutWait, a.failover.bequeathed = cutWait{}, nil
	if a.hot && a.Follower == t.node.Name { // Its first cut should not be on its way to a follower of chance.
		fo.hotWaits = true
	}
}

// hasStandby reports whether a worker has, or is making, a frozen copy.
func (f *failover) hasStandby() bool { return f.standby != nil && !f.standby.failed() }

// Followers visits every actor and names its follower. It leaves the rest of the work to [Followers.Lists].
func (s *Scheduler) Followers() Followers { return s.FollowersWithPauses(func() {}) }

// FollowersWithPauses is Followers for a fleet in which that takes long. Pause may let others use the scheduler, but not for another round.
func (s *Scheduler) FollowersWithPauses(pause func()) Followers {
	return s.failovers.followers(&pacer{pause: pause})
}

// FollowerLost reports whether an actor that is ahead of the store needs another follower than the last call of [Scheduler.Followers] gave it.
func (s *Scheduler) FollowerLost() bool { return s.failovers.followerLost() }
