package operator

import (
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
)

// An entry is what the ledger says of a worker.
type entry string

const (
	unlisted entry = ""
	serving  entry = "serving"
	// draining is noted before the drain begins. So an admin's 'stet node drain' of a node that never leaves is not ended here.
	draining entry = "draining"
	// evicted is draining for a node without a mark, of whose departure only the eviction of its hold tells.
	evicted entry = "evicted"
)

// departing reports whether the operator may have cordoned the worker.
func (e entry) departing() bool { return e == draining || e == evicted }

// A call is one to Stet's API. A worker has one under way at most.
type call int

const (
	noCall call = iota
	drainCall
	uncordonCall
	forgetCall
	// missedCall is the outcome of a drainCall for a worker that has not joined, under a leader that cannot expect one. It has cordoned nothing.
	missedCall
	// lastCall, in a plan, leaves the last one as it is.
	lastCall
)

// facts are all that is known of one worker and its node.
type facts struct {
	entry entry
	// node is nil once it is gone.
	node *corev1.Node
	holds
	// hasWorker says that the node has a worker's pod, or is to get the next.
	hasWorker bool
	departure
	// spared says that it serves on for now, unless its node has a mark. See [spare].
	spared bool
	// listed says that Stet has listed its nodes in this pass, and state is the worker's in that list, or empty.
	listed bool
	state  string
	// done is the outcome of the last call, if that had succeeded before the list was asked for.
	done call
}

// A plan is what those facts call for.
type plan struct {
	entry entry
	call  call
	holdChange
}

// absent reports whether Stet has just said that the worker runs nothing, as it is down or not known.
func (f *facts) absent() bool { return f.listed && (f.state == "" || f.state == "down") }

// vacated reports whether the worker has no actor and no follower's only cut, and can take none.
// Only then is a node left without a hold.
func (f *facts) vacated() bool {
	if f.absent() && (f.node == nil || !f.hasWorker) {
		return true // Nothing will start it again.
	}
	cordoned := f.leaving != "" && f.done == drainCall
	return cordoned && f.listed && (f.state == "drained" || f.state == "down")
}

// wantsList reports whether the plan depends on Stet's list. Due says that the last one is old.
func (f *facts) wantsList(due bool) bool {
	held := len(f.all()) > 0
	if f.leaving != "" {
		return due || held && f.done == drainCall
	}
	return due && held && !f.hasWorker
}

// needsFreshRead reports whether p takes the node to have no mark, in a way that a cache that lags would make harmful.
func (f *facts) needsFreshRead(p plan) bool {
	return f.node != nil && !f.marked && (f.entry.departing() || p.entry.departing() || len(p.release) > 0)
}

func (f *facts) plan() plan {
	var p plan
	switch {
	case f.entry == unlisted && (f.node == nil || !f.hasWorker && len(f.all()) == 0):
		return plan{}
	case f.node == nil:
		p = f.planGone()
	case f.leaving != "" && f.spared && !f.marked && !f.vacated():
		p = f.planSpared()
	case f.leaving != "":
		p = f.planLeaving()
	default:
		p = f.planStaying()
	}
	if f.vacated() {
		p.holdChange = holdChange{release: f.all()}
	}
	return p
}

func (f *facts) planGone() plan {
	switch {
	case f.done == forgetCall:
		return plan{}
	case !f.listed:
		return plan{entry: f.entry, call: lastCall}
	case f.absent():
		return plan{entry: f.entry, call: forgetCall}
	}
	return plan{entry: draining, call: f.nextDrain()} // Its machine still runs.
}

func (f *facts) planLeaving() plan {
	p := plan{entry: evicted, call: f.nextDrain()}
	if f.marked {
		p.entry = draining
	}
	if f.listed && !f.absent() {
		p.holdChange = f.supply()
	}
	return p
}

// nextDrain repeats a drain that has returned, if Stet's list does not bear it out.
func (f *facts) nextDrain() call {
	returned := f.done == drainCall || f.done == missedCall
	if returned && (!f.listed || f.state == "" || f.vacated()) {
		return lastCall
	}
	return drainCall
}

func (f *facts) planStaying() plan {
	p := plan{entry: f.entry}
	if f.hasWorker {
		p.holdChange = f.renew()
	}
	switch {
	case !f.entry.departing():
		p.entry = serving
	case f.done != uncordonCall:
		if !f.hasWorker || slices.ContainsFunc(f.all(), awaitsEviction) { // No actor comes to a node that nothing holds.
			p.call = uncordonCall
		}
	case len(f.evictions()) > 0: // Under another entry, the eviction that was called off would count as a new one.
		p.call = lastCall
	default:
		p.entry = serving
	}
	return p
}

const (
	// condemnedTaint is on all old nodes of one of EKS's managed groups while that is replaced. EKS then evicts one node's pods
	// at a time, and cordons it only afterwards. So the taint is a mark only once the node's hold is evicted.
	condemnedTaint = "eks.amazonaws.com/nodegroup"
	// goneTime is the least for which Kubernetes leaves the pods of a deleted Node, before it ends them without grace.
	goneTime = 40 * time.Second
)

// A departure says that a node is on its way out, unless it is zero.
type departure struct {
	// leaving says why.
	leaving string
	// marked says that the Node itself shows it.
	marked bool
	// deadline is when the node will be gone, if that is known.
	deadline time.Time
}

func (d *departure) endBy(t time.Time) {
	if d.deadline.IsZero() || t.Before(d.deadline) {
		d.deadline = t
	}
}

// findDeparture reads the node and its holds. Taints is as in [Nodes]. Seen gives the time at which a sign was first seen.
func (f *facts) findDeparture(taints map[string]time.Duration, seen func(sign string) time.Time) (d departure) {
	if f.node == nil {
		return departure{leaving: "it is deleted", marked: true, deadline: seen("").Add(goneTime)}
	}
	evictions := f.evictions()
	if f.node.Spec.Unschedulable {
		d.leaving = "it is cordoned"
	}
	if f.node.DeletionTimestamp != nil {
		d.leaving = "it is being deleted"
	}
	for _, taint := range f.node.Spec.Taints {
		notice, listed := taints[taint.Key]
		if listed || taint.Key == condemnedTaint && (len(evictions) > 0 || f.entry.departing()) {
			d.leaving = "it has the taint " + taint.Key
		}
		if notice > 0 {
			d.endBy(seen(taint.Key).Add(notice))
		}
	}
	d.marked = d.leaving != ""
	switch {
	case d.marked:
		for _, end := range evictions {
			d.endBy(end)
		}
	case f.entry == draining: // The mark has been lifted, which calls the eviction off.
	case len(evictions) > 0 && slices.ContainsFunc(f.all(), evictedByAPI): // A drain that just deletes pods has marked the node first.
		d.leaving = "its hold is evicted" // It has no deadline, as nothing says that the machine will go.
	}
	return d
}
