package store

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/store/roster"
)

// This file has a node whose disk is full or hangs count as a dead one, for as long as others can do its work.
// It still answers pings, and passes its clients' requests on.

const (
	// stuckAfter is how long one call to a disk may take.
	stuckAfter = 2 * time.Second
	// syncsPerVote is how many syncs a vote may wait for: its own, one that is under way, and one to spare.
	syncsPerVote = 3
)

// stall returns how long a node has been waiting for its disk, when it last said.
func (n *node) stall(node roster.NodeID) time.Duration {
	if node == n.me.ID {
		return n.env.watch.Stall()
	}
	n.gossip.mu.RLock()
	defer n.gossip.mu.RUnlock()
	return n.gossip.stalls[node]
}

// Stuck implements replicator.Store.
func (n *node) Stuck(node roster.NodeID) bool { return n.stall(node) >= stuckAfter }

// bench takes this node's replicas out of each group that is better off without them, and puts the others back.
// Where most disks are slow or full nothing is gained by an election, and reads still work.
func (n *node) bench() {
	mine := n.stall(n.me.ID)
	for g := range n.groups() {
		quorum, alive := n.quorumStall(g)
		n.host.Bench(g, mine >= stuckAfter && alive && quorum < mine/2)
		n.host.PaceElections(g, syncsPerVote*quorum)
	}
}

// quorumStall returns how long the fastest majority of a group waits for its disks, and whether a majority answers.
func (n *node) quorumStall(group int) (time.Duration, bool) {
	voters := n.Seats(group).Voters
	var stalls []time.Duration
	for _, replica := range voters {
		if node := roster.NodeOf(replica); n.mesh.Alive(node) {
			stalls = append(stalls, n.stall(node))
		}
	}
	if 2*len(stalls) <= len(voters) {
		return 0, false
	}
	slices.Sort(stalls)
	return stalls[len(voters)/2], true
}

// stuckReporter returns a chore that logs when the disk gets stuck and free. The log may be on that disk, so nothing else waits for it.
func (n *node) stuckReporter() func() {
	was := false
	return func() {
		is := n.Stuck(n.me.ID)
		if is && !was {
			n.cfg.Log.Error("the disk is stuck: leaving this node's work to others")
		} else if was && !is {
			n.cfg.Log.Info("the disk works again")
		}
		was = is
	}
}
