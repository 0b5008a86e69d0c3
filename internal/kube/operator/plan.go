package operator

import (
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
)

// A call is one to Stet's API. A worker has one under way at most.
type call int

const (
	noCall call = iota
	drainCall
	uncordonCall
	forgetCall
	// lastCall, in a plan, leaves the last one as it is.
	lastCall
)

// facts are all that is known of one worker and its node.
type facts struct {
	entry entry
	// node is nil once it is gone, and hold if the node has no such pod.
	node *corev1.Node
	hold *corev1.Pod
	// hasWorker says that the node has a worker's pod.
	hasWorker bool
	// leaving says why the node is on its way out, or is empty.
	leaving string
	// listed says that Stet has listed its nodes, and state is the worker's in that list, or empty.
	listed bool
	state  string
	// done is the last call, if that had succeeded before the list was asked for.
	done call
}

// A plan is what those facts call for.
type plan struct {
	entry entry
	call  call
	// hold says whether the node is to have a pod that holds it.
	hold bool
}

func (f facts) plan() plan {
	switch {
	case f.node == nil:
		return f.planGone()
	case f.entry == unlisted && !f.hasWorker:
		return plan{}
	case f.leaving != "":
		return f.planLeaving()
	case f.entry == draining && f.done != uncordonCall:
		return plan{draining, uncordonCall, f.hasWorker}
	}
	return plan{serving, noCall, f.hasWorker}
}

func (f facts) planGone() plan {
	switch {
	case f.entry == unlisted || f.done == forgetCall:
		return plan{}
	case !f.listed:
		return plan{entry: f.entry, call: lastCall}
	case f.state == "" || f.state == "down":
		return plan{entry: f.entry, call: forgetCall}
	}
	return f.planLeaving() // Its machine still runs.
}

// planLeaving lets go of the node only when Stet itself says that the worker has nothing left.
func (f facts) planLeaving() plan {
	switch {
	case f.done != drainCall:
	case !f.listed:
		return plan{draining, lastCall, f.hold != nil}
	case f.state == "" || f.state == "drained" || f.state == "down":
		return plan{draining, lastCall, false}
	}
	return plan{draining, drainCall, f.hold != nil}
}

// departure returns why a node is leaving, or nothing, and by when it will be gone, if that is known.
// Taints is as in [Nodes]. Seen gives the time at which a taint was first seen.
func departure(node *corev1.Node, hold *corev1.Pod, taints map[string]time.Duration, seen func(key string) time.Time) (why string, deadline time.Time) {
	by := func(t time.Time) {
		if deadline.IsZero() || t.Before(deadline) {
			deadline = t
		}
	}
	if node.Spec.Unschedulable {
		why = "it is cordoned"
	}
	if node.DeletionTimestamp != nil {
		why = "it is being deleted"
	}
	for _, taint := range node.Spec.Taints {
		notice, ok := taints[taint.Key]
		if ok {
			why = "it has the taint " + taint.Key
		}
		if notice > 0 {
			by(seen(taint.Key).Add(notice))
		}
	}
	// Whoever has evicted the hold waits until its deletionTimestamp, which is the end of its grace period.
	if why != "" && hold != nil && hold.DeletionTimestamp != nil && !released(hold) {
		by(hold.DeletionTimestamp.Time)
	}
	return why, deadline
}

// released reports whether a pod is being deleted without any grace.
func released(pod *corev1.Pod) bool {
	return pod.DeletionGracePeriodSeconds != nil && *pod.DeletionGracePeriodSeconds == 0
}
