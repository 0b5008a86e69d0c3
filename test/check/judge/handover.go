package judge

import (
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

// arrival is how long a call may take to reach a leader before it must account for that time.
const arrival = 250 * time.Millisecond

func (s *subject) life(epoch uint64) life {
	return s.lives[slices.IndexFunc(s.lives, func(l life) bool { return l.Epoch == epoch })]
}

// heldAt reports whether the actor is known to have been l's still when a call that began at start arrived, so that
// a failover from l cannot have been over by then: l was seen afterwards, or nothing had yet happened to its worker.
func (s *subject) heldAt(l life, start time.Duration) bool {
	if h, ok := firstAfter(s.Heads, start+arrival); ok && h.Epoch == l.Epoch && h.Node == l.Node || l.last.Start > start {
		return true
	}
	quiet := history.Span{Start: l.last.Start, End: start}
	struck := slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool { return f.Node == l.Node && f.Overlaps(quiet) })
	return !struck && !s.mayEnd(l.Node, quiet)
}

// successLosesNothing requires that a move, suspension or drain which succeeds has kept all that the instance it found had answered,
// whatever failed meanwhile. A drain that reports losses must name every one.
func (s *subject) successLosesNothing() {
	for i := 1; i < len(s.lives); i++ {
		old, next := s.lives[i-1], s.lives[i]
		if s.rewound(old.Epoch, next.Epoch) || s.lostLoading(old, next) {
			continue
		}
		for _, call := range s.handovers(old.Node, history.Span{Start: old.first.End, End: next.first.End}) {
			found := old.first.End < call.Start // Otherwise it may be the instance that the call left.
			if call.Actor == "" {
				found = old.first.End < call.End
			}
			unnamed := call.Verb == "drain" && call.Aborted && !strings.Contains(call.Err, s.name+" ")
			if call.Verb != rollback && found && (call.Err == "" || unnamed) && s.heldAt(old, max(call.Start, call.Retried)) {
				s.require(!s.forgets(next, old), Lossless, call.End, "a %s from %s reported no loss, but epoch %d answered write %d, and epoch %d began from write %d of epoch %d",
					call.Verb, old.Node, old.Epoch, old.last.Writes, next.Epoch, next.Writes, next.Parent)
			}
		}
	}
}

// refusedByTarget reports whether a move failed before its handover. The actor must then run on where it was.
func refusedByTarget(call history.Handover) bool {
	return call.Verb == "move" && strings.Contains(call.Err, "could not take it")
}

// lossesHaveCauses requires a fault on the worker of which a call says that it lost the actor. One on a move's target is none for its source.
func (s *subject) lossesHaveCauses() {
	for _, call := range s.h.Handovers {
		_, rest, told := strings.Cut(call.Err, s.name+" lost its instance on ")
		if !told {
			continue
		}
		node, _, _ := strings.Cut(rest, " ")
		before, _ := lastBefore(s.Replies, call.Start)
		span := history.Span{Start: before.Start, End: call.End}
		// An instance dies with its worker's process until it has been rebuilt and loaded, and can starve.
		loading := slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
			last, _ := lastBefore(s.Replies, f.Start)
			unfinished := s.Kind == history.Large || s.Instances[last.Epoch].Node != node
			return f.Node == node && f.Overlaps(span) && (f.Kind == history.Restart && unfinished || s.starves(f))
		})
		s.require(s.mayEnd(node, span) || loading, Lossless, call.End, "a %s lost the instance on %s, where nothing had failed", call.Verb, node)
	}
}

// movesSucceed requires that, while nothing fails, some worker can restore what the actor has become.
// A move that reports a loss is for lossesHaveCauses.
func (s *subject) movesSucceed() {
	for _, call := range s.h.Handovers {
		if call.Verb == "move" && call.Actor == s.name && call.To == "" && !call.Aborted && (call.Err == "" || !s.mayFail(call.Span)) {
			s.require(call.Err == "", Restorable, call.End, "with no fault near, a move failed: %s", call.Err)
		}
	}
}
