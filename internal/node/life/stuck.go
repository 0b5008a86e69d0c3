package life

import (
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// stuckAfter is how long an instance's last commit may take before the leader hears of it.
const stuckAfter = 5 * time.Second

// Stuck is an instance that will not run again, and has long been waiting for its last commit.
type Stuck struct {
	ID    string
	Epoch uint64
	// Cut, unless it is zero, is uploaded whole. Anyone may commit it, and give the head to To.
	Cut heads.LastCut
	To  heads.Owner
}

// awaitLastCommit begins the time in which the commit that an instance ends with is due.
func (l *life) awaitLastCommit() {
	l.stuckAt = l.node.now + stuckAfter
	l.node.timers.Set(l, l.stuckAt)
}

// stuck leaves out an exit that no ForceStop waits for: to end it would lose work, and it keeps nothing from running.
func (l *life) stuck() bool {
	return l.step != nil && l.cause == nil && l.node.now >= l.stuckAt && (l.step.Kind == Commit || l.state == Exiting && l.forced)
}

// IsStuck reports whether an actor's instance is [Stuck], or cannot go on for want of the store since a restart.
func (n *Node) IsStuck(id string) bool {
	l := n.actors[id]
	return l != nil && (l.stuck() || l.stranded())
}
