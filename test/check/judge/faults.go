package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

const (
	// lease is how long a worker's longest grant lasts, with a second to spare.
	lease = 6 * time.Second
	// blip is the longest interruption of a worker that must cause no failover: two thirds of its default lease.
	blip = time.Second
	// thawPatience is how long a thaw waits for the watchdog to carry on the transfers that a fence has ended.
	thawPatience = 100 * time.Millisecond
	// diskPatience is how long a worker's disk may hang before its actors are taken from it.
	diskPatience = 10 * time.Second
	// egressSilence is how long an egress node waits for a worker before it resets its connections.
	egressSilence = 2 * time.Second
)

// The roles of nodes.
const (
	worker     = "worker"
	store      = "store"
	controller = "controller"
	gateway    = "gateway"
	egress     = history.Egress
)

// withoutHarmless leaves out the faults that excuse nothing: no promise rests on a clock, or on a worker's copy of stored data.
func withoutHarmless(h *history.History) *history.History {
	return without(h, history.Clock, history.Spoil)
}

func without(h *history.History, kinds ...string) *history.History {
	rest := *h
	rest.Faults = slices.DeleteFunc(slices.Clone(h.Faults), func(f history.Fault) bool { return slices.Contains(kinds, f.Kind) })
	return &rest
}

// struck reports whether a fault on one of the roles touches the span.
func (t *trial) struck(span history.Span, roles ...string) bool {
	return slices.ContainsFunc(t.h.Faults, func(f history.Fault) bool { return slices.Contains(roles, t.h.Roles[f.Node]) && f.Overlaps(span) })
}

// A storm is a run of faults with no calm between them. A node that has only just
// been started does not work yet, so a calm is a lease long, or shows the cluster mended.
type storm struct {
	history.Span
	faults []history.Fault
}

func stormsOf(h *history.History) (storms []storm) {
	calm := func(from, to time.Duration) bool {
		return to-from > lease || slices.ContainsFunc(h.Mended, func(at time.Duration) bool { return from < at && at < to })
	}
	for _, f := range slices.SortedFunc(slices.Values(h.Faults), func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) }) {
		if len(storms) == 0 || calm(storms[len(storms)-1].End, f.Start) {
			storms = append(storms, storm{Span: f.Span})
		}
		s := &storms[len(storms)-1]
		s.End, s.faults = max(s.End, f.End), append(s.faults, f)
	}
	return storms
}

func (s storm) has(kind string) bool {
	return slices.ContainsFunc(s.faults, func(f history.Fault) bool { return f.Kind == kind })
}

// crowded reports whether a greedy actor ran on the node during the span.
func (t *trial) crowded(node string, span history.Span) bool {
	return slices.ContainsFunc(t.h.Faults, func(f history.Fault) bool { return f.Kind == history.Neighbour && f.Node == node && f.Overlaps(span) })
}

// hits counts the storm's faults on a role.
func (t *trial) hits(s storm, role string) (n int) {
	for _, f := range s.faults {
		if t.h.Roles[f.Node] == role {
			n++
		}
	}
	return n
}

// calm reports whether no fault touches the span.
func (t *trial) calm(span history.Span) bool {
	return !slices.ContainsFunc(t.storms, func(s storm) bool { return s.Overlaps(span) })
}

// cuts reports whether a fault keeps its node from some node of the role.
func (t *trial) cuts(f history.Fault, role string) bool {
	return len(f.Peers) == 0 || slices.ContainsFunc(f.Peers, func(p string) bool { return p == role || t.h.Roles[p] == role })
}

// mayEnd reports whether faults during the span, or a lease before it, excuse a failover from the node.
func (t *trial) mayEnd(node string, span history.Span) bool {
	span.Start -= lease
	for _, s := range t.storms {
		if !s.Overlaps(span) {
			continue
		}
		if t.hits(s, store) > 0 && t.hits(s, controller) > 0 && !t.quorate(s.faults) || s.has(history.Recover) {
			return true
		}
		for _, f := range s.faults {
			if f.Node != node || !f.Overlaps(span) || f.Kind == history.Neighbour || f.Kind == history.HungDisk && f.Length() < diskPatience && len(s.faults) == 1 {
				continue
			}
			if t.restartsInTime(f) && len(s.faults)-t.hits(s, gateway)-t.hits(s, egress)-t.hits(s, store) == 1 {
				continue
			}
			passing := slices.Contains([]string{history.Isolate, history.Pause, history.Hang, history.Restart, history.Tracer}, f.Kind)
			bearable := f.Kind == history.Tracer || f.Length() <= blip || !t.cuts(f, store) || !t.cuts(f, controller)
			if alone := len(s.faults)-t.hits(s, gateway)-t.hits(s, egress) == 1; !passing || !bearable || !alone {
				return true
			}
		}
	}
	return false
}

// restartsInTime reports whether a fault is a restart that must cost nothing, whatever the stores do.
func (t *trial) restartsInTime(f history.Fault) bool {
	return f.Kind == history.Terminate || f.Kind == history.Restart && f.Length() <= blip
}

// spared counts the nodes of a role that none of the faults hit, and all of them.
func (t *trial) spared(role string, faults []history.Fault) (spared, all int) {
	for node := range t.h.Roles {
		if t.h.Roles[node] == role {
			if all++; !slices.ContainsFunc(faults, func(f history.Fault) bool { return f.Node == node }) {
				spared++
			}
		}
	}
	return spared, all
}

// quorate reports whether the faults spare most stores and most controllers.
func (t *trial) quorate(faults []history.Fault) bool {
	return !slices.ContainsFunc([]string{store, controller}, func(role string) bool {
		spared, all := t.spared(role, faults)
		return all > 0 && 2*spared <= all
	})
}

// able reports whether, at an instant, the cluster has what it takes to run an
// actor and answer for it: most controllers and stores, every gateway, a healthy
// worker, and no worker that holds its lease while cut off from others.
func (t *trial) able(at time.Duration) bool {
	var faults []history.Fault
	for _, f := range t.h.Faults {
		if f.Start <= at && at <= f.End {
			if faults = append(faults, f); t.h.Roles[f.Node] == worker && (!t.cuts(f, store) || !t.cuts(f, controller)) {
				return false
			}
		}
	}
	workers, _ := t.spared(worker, faults)
	gateways, all := t.spared(gateway, faults)
	return t.quorate(faults) && workers > 0 && gateways == all
}

// mayFreeze reports whether a freeze that nothing mends may have met the actor. Either its whole node was paused during the span or
// a lease before it, or its worker may have been without a lease and lived, and the program then stood still for longer than a thaw waits.
func (s *subject) mayFreeze(span history.Span) bool {
	since := history.Span{Start: span.Start - lease, End: span.End}
	stoodStill := s.longestGap(history.Span{Start: span.Start, End: span.End + blip}) >= thawPatience // A later reply may tell of it.
	return slices.ContainsFunc(s.hosts(span), func(node string) bool {
		had := func(when history.Span, kinds ...string) bool {
			return slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
				return slices.Contains(kinds, f.Kind) && f.Node == node && f.Overlaps(when)
			})
		}
		return had(since, history.Pause) || stoodStill && s.mayEnd(node, span) && !had(span, "kill", history.Wipe)
	})
}
