package judge

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

// arrival is how long a call may take to reach a leader before it must account for that time.
const arrival = 250 * time.Millisecond

// lostOn stands between an actor's name and its worker's in a call's report of a loss.
const lostOn = " lost its instance on "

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

// leftAlone reports whether a move asked for the worker that old was on, and old outlived the call: it answered
// again, or its worker failed only afterwards and the very next epoch ran elsewhere.
func (s *subject) leftAlone(call history.Handover, old, next life) bool {
	if call.Verb != "move" || call.To != old.Node {
		return false
	}
	struckBy := func(end time.Duration) bool {
		since := history.Span{Start: old.last.Start, End: end}
		return slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool { return f.Node == old.Node && f.Overlaps(since) })
	}
	return old.last.Start > call.End || !struckBy(call.End) && struckBy(next.first.End) && next.Epoch == old.Epoch+1 && next.Node != old.Node
}

// passedOver reports whether call is a rebalancing in which the actor did not leave that worker. It then excuses nothing.
func (s *subject) passedOver(call history.Handover) bool {
	for i := 1; i < len(s.lives); i++ {
		old, next := s.lives[i-1], s.lives[i]
		if old.Node == call.Node && next.Node != call.Node && call.Overlaps(history.Span{Start: old.last.Start, End: next.first.End}) {
			return false
		}
	}
	return call.Verb == history.Rebalancing
}

// successLosesNothing requires that a move, suspension or drain which succeeds has kept all that the instance it found had answered,
// whatever failed meanwhile. A drain that reports losses must name every one.
func (s *subject) successLosesNothing() {
	for i := 1; i < len(s.lives); i++ {
		old, next := s.lives[i-1], s.lives[i]
		if s.rewound(old.Epoch, next.Epoch) {
			continue
		}
		for _, call := range s.handovers(old.Node, history.Span{Start: old.first.End, End: next.first.End}) {
			found := old.first.End < call.Start // Otherwise it may be the instance that the call left.
			if call.Actor == "" {
				found = old.first.End < call.End
			}
			unnamed := call.Verb == "drain" && call.Aborted && !strings.Contains(call.Err, s.name+" ")
			if call.Verb != rollback && call.Verb != history.Rebalancing && found && (call.Err == "" || unnamed) && s.heldAt(old, call.Start) && !s.leftAlone(call, old, next) {
				s.require(!s.forgets(next, old), Lossless, call.End, "a %s from %s reported no loss, but epoch %d answered write %d, and epoch %d began from write %d of epoch %d",
					call.Verb, old.Node, old.Epoch, old.last.Writes, next.Epoch, next.Writes, next.Parent)
			}
		}
	}
}

// lossesShow requires inspect to give an instance that lacks answered writes the generation that it went back to.
func (s *subject) lossesShow() {
	for i := 1; i < len(s.lives); i++ {
		old, next := s.lives[i-1], s.lives[i]
		between := history.Span{Start: old.last.Start, End: next.first.End}
		asked := slices.ContainsFunc(s.handovers(old.Node, between), func(h history.Handover) bool { return h.Verb == rollback })
		v, ok := firstAfter(s.Views, next.first.End)
		if ok && v.Epoch == next.Epoch && !asked && s.forgets(next, old) && !s.tellsOfEnd(v, next) {
			s.require(v.Loss != nil && v.Loss.Generation >= old.Generation && v.Loss.Generation <= next.Generation, Shown, v.End,
				"epoch %d lost work on %s and went back to generation %d, and the last loss in inspect is %v", old.Epoch, old.Node, next.Generation, v.Loss)
		}
	}
}

// tellsOfEnd reports whether v has the loss of l itself, which replaces an earlier one. An epoch stays until its successor starts.
func (s *subject) tellsOfEnd(v history.View, l life) bool {
	if v.Loss == nil || v.Loss.Node != l.Node || l.last.Start > v.End || !s.mayEnd(l.Node, history.Span{Start: l.last.Start, End: v.End}) {
		return false
	}
	return slices.ContainsFunc(s.commits, func(c history.Commit) bool { return c.Generation == v.Loss.Generation && c.Epoch == l.Epoch })
}

// undoes finds the generation and the instant in a call's report of a loss.
var undoes = regexp.MustCompile(`(\S+)` + lostOn + `\S+ and was rolled back to generation (\d+), which undoes all that it did after ([0-9T:-]+Z)`)

// lossesAreDated requires the instant that inspect or an error gives for a loss to part the writes that stand from those undone.
// An error gives whole seconds, and a cut takes a while.
func (s *subject) lossesAreDated() {
	const slack = 2 * time.Second
	told := map[history.Loss]time.Duration{}
	for _, v := range s.Views {
		if v.Loss != nil {
			told[history.Loss{Generation: v.Loss.Generation, Cut: v.Loss.Cut}] = v.End
		}
	}
	for _, call := range s.h.Handovers {
		for _, m := range undoes.FindAllStringSubmatch(call.Err, -1) {
			generation, _ := strconv.ParseUint(m[2], 10, 64) // The pattern has only digits.
			if cut, err := time.Parse(time.RFC3339, m[3]); err == nil && m[1] == s.name {
				told[history.Loss{Generation: generation, Cut: cut}] = call.End
			}
		}
	}
	instances := s.instances()
	for loss, at := range told {
		i := slices.IndexFunc(instances, func(in history.Instance) bool {
			return in.Generation == loss.Generation && slices.ContainsFunc(s.commits, func(c history.Commit) bool { return c.Generation == in.Generation && c.Epoch == in.Parent })
		})
		if i < 0 || loss.Cut.IsZero() || s.skewed {
			continue
		}
		in, cut := instances[i], loss.Cut.Sub(s.h.Began)
		wrong := slices.ContainsFunc(s.Replies, func(r history.Reply) bool {
			return r.Epoch == in.Parent && (r.Writes > in.Writes && r.End < cut-slack/2 || r.Writes <= in.Writes && r.Start > cut+slack)
		})
		s.require(!wrong, Shown, at, "generation %d was said to hold what was done until %v, but has %d writes of epoch %d", loss.Generation, cut, in.Writes, in.Parent)
	}
}

// blanksHaveCauses lets inspect say that it does not know only while the store is out of a controller's reach.
func (s *subject) blanksHaveCauses() {
	for _, b := range s.Blanks {
		near := history.Span{Start: b.Start - lease, End: b.End}
		blind := slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
			role := s.h.Roles[f.Node]
			return f.Overlaps(near) && (role == store || role == controller && (f.Kind == history.Pause || f.Kind == history.Isolate && s.cuts(f, store)))
		})
		down := slices.ContainsFunc(s.handovers("", near), func(h history.Handover) bool { return h.Verb == "down" })
		s.require(blind || down, Shown, b.End, "inspect did not know its generation, though the store was in reach")
	}
}

// refusedByTarget reports whether a move failed before its handover. The actor must then run on where it was.
// If its id was lost, the error is a repetition's, and the first attempt may have moved the actor.
func (t *trial) refusedByTarget(call history.Handover) bool {
	hadID := slices.ContainsFunc(t.h.Faults, func(f history.Fault) bool {
		return t.h.Roles[f.Node] == controller && (f.Kind == history.Wipe || f.Kind == history.OldDisk) && call.Start < f.Start && f.Start < call.End
	})
	return saysRefused(call) && (!hadID || !t.forgetful(call.Span))
}

func saysRefused(call history.Handover) bool {
	return call.Verb == "move" && strings.Contains(call.Err, "could not take it")
}

// lossesHaveCauses requires a fault on the worker of which a call says that it lost the actor. One on a move's target is none for its source.
func (s *subject) lossesHaveCauses() {
	for _, call := range s.h.Handovers {
		_, rest, told := strings.Cut(call.Err, s.name+lostOn)
		if !told {
			continue
		}
		node, _, _ := strings.Cut(rest, " ")
		before, _ := lastBefore(s.Replies, call.Start)
		span := history.Span{Start: before.Start, End: call.End}
		// An instance dies with its worker's process until it has been rebuilt and loaded, and can starve.
		loading := slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
			last, _ := lastBefore(s.Replies, f.Start)
			unfinished := s.loadsOnDemand() || s.Instances[last.Epoch].Node != node
			return f.Node == node && f.Overlaps(span) && (f.Kind == history.Restart && unfinished || s.starves(f))
		})
		s.require(s.mayEnd(node, span) || loading || s.forced(node, span), Lossless, call.End, "a %s lost the instance on %s, where nothing had failed", call.Verb, node)
	}
}

// forced reports whether a drain of the node may have been stopping its actors during the span, and owned up to a loss.
func (s *subject) forced(node string, span history.Span) bool {
	return slices.ContainsFunc(s.handovers(node, span), func(h history.Handover) bool { return h.Force && h.Err != "" })
}

// movesSucceed requires that, while nothing fails, some worker can restore what the actor has become.
// A move that reports the actor's loss may have met a failover, which lasts from its last answer.
func (s *subject) movesSucceed() {
	for _, call := range s.h.Handovers {
		if call.Verb != "move" || call.Actor != s.name || call.To != "" {
			continue
		}
		exposed := call.Span
		if before, ok := lastBefore(s.Replies, call.Start); ok && call.Aborted && strings.Contains(call.Err, s.name+lostOn) {
			exposed.Start = before.Start
		}
		if call.Err == "" || !s.mayFail(exposed) {
			s.require(call.Err == "", Restorable, call.End, "with no fault near, a move failed: %s", call.Err)
		}
	}
}
