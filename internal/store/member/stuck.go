package member

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/store/roster"
)

// This file has a node whose disk is full or hangs count as a dead one, for as long as others can do its work.
// It still answers pings, and passes its clients' requests on.

const (
	// StuckAfter is how long one call to a disk may take.
	StuckAfter = 2 * time.Second
	// syncsPerVote is how many syncs a vote may wait for: its own, one that is under way, and one to spare.
	syncsPerVote = 3
)

// Stall returns how long a node has been waiting for its disk, when it last said.
func (v *View) Stall(node roster.NodeID) time.Duration {
	if node == v.local.Self.ID {
		return v.cfg.Stall()
	}
	return v.gossip.of(node).Stall
}

// Stuck implements replicator.Store.
func (v *View) Stuck(node roster.NodeID) bool { return v.Stall(node) >= StuckAfter }

// Bench takes this node's replicas out of each group that is better off without them, and puts the others back.
// Where most disks are slow or full nothing is gained by an election, and reads still work.
func (v *View) Bench() {
	mine := v.Stall(v.local.Self.ID)
	for _, g := range v.local.Host.Groups() {
		quorum, alive := v.quorumStall(g)
		v.local.Host.Bench(g, mine >= StuckAfter && alive && quorum < mine/2)
		v.local.Host.PaceElections(g, syncsPerVote*quorum)
	}
}

// quorumStall returns how long the fastest majority of a group waits for its disks, and whether a majority answers.
func (v *View) quorumStall(group int) (time.Duration, bool) {
	voters := v.Seats(group).Voters
	var stalls []time.Duration
	for _, replica := range voters {
		if node := roster.NodeOf(replica); v.local.Mesh.Alive(node) {
			stalls = append(stalls, v.Stall(node))
		}
	}
	if 2*len(stalls) <= len(voters) {
		return 0, false
	}
	slices.Sort(stalls)
	return stalls[len(voters)/2], true
}

// StuckReporter returns a chore that logs when the disk gets stuck and free. The log may be on that disk, so nothing else waits for it.
func (v *View) StuckReporter() func() {
	was := false
	return func() {
		is := v.Stuck(v.local.Self.ID)
		if is && !was {
			v.local.Log.Error("the disk is stuck: leaving this node's work to others")
		} else if was && !is {
			v.local.Log.Info("the disk works again")
		}
		was = is
	}
}
