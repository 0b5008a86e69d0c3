package judge

import (
	"slices"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

const (
	// afterlife is how long a call that failed may still take effect.
	afterlife = time.Minute
	// fetching is how long after its first reply a small restored actor may still need the store.
	fetching = 3 * time.Second
	// fetchingHuge is the same for a huge one, which by then has read all its memory and files.
	fetchingHuge = 20 * time.Second
	// starvation is how long it waits for that on a worker that is cut off from the store.
	starvation = 10 * time.Second
)

// handovers returns the calls that may have been replacing the actor on a node during the span.
func (s *subject) handovers(node string, span history.Span) (calls []history.Handover) {
	for _, h := range s.calls {
		effect := h.Span
		if h.Err != "" && !h.Aborted {
			effect.End += afterlife
		}
		if (h.Actor == "" || h.Actor == s.name) && (h.Node == "" || h.Node == node) && effect.Overlaps(span) {
			calls = append(calls, h)
		}
	}
	return calls
}

// forgets reports whether next is known to remember less than all that old answered.
func (s *subject) forgets(next, old life) bool {
	in, known := next.Instance, true
	for known && in.Parent > old.Epoch && in.Parent < in.Epoch {
		in, known = s.Instances[in.Parent]
	}
	return known && (in.Parent != old.Epoch || in.Writes < old.last.Writes)
}

// endsHaveCauses requires a call or a fault behind the end of each instance, and a fault behind any lost write.
func (s *subject) endsHaveCauses() {
	spent := map[history.Span]bool{} // the moves that alone explain an end
	for i := 1; i < len(s.lives); i++ {
		old, next := s.lives[i-1], s.lives[i]
		between := history.Span{Start: old.last.Start, End: next.first.End}
		stayed := next.Node == old.Node && next.Epoch == old.Epoch+1 // Then no attempt has moved it.
		refused := func(h history.Handover) bool { return s.refusedByTarget(h) || stayed && saysRefused(h) }
		calls := slices.DeleteFunc(s.handovers(old.Node, between), refused)
		switch excused, lost := s.mayEnd(old.Node, between) || s.lostLoading(old, next) || s.forced(old.Node, between), s.forgets(next, old); {
		case slices.ContainsFunc(calls, func(h history.Handover) bool { return h.Verb == rollback }):
			s.Handovers++
		case lost && !excused && s.crowded(old.Node, between):
			s.require(false, Isolated, between.End, "epoch %d lost work on %s, where nothing failed but a neighbour was greedy", old.Epoch, old.Node)
		case len(calls) > 0 && (!excused || !lost):
			s.Handovers++
			if c := calls[0]; len(calls) == 1 && c.Verb == "move" && !excused && !s.shed(old, next, between) && s.Kind != history.Sleeper && !s.forgetful(c.Span) {
				s.require(!spent[c.Span], Once, between.End, "the move at %v also replaced epoch %d", c.Start, old.Epoch)
				spent[c.Span] = true
			}
			s.require(!lost, Lossless, between.End, "a %s from %s lost work: epoch %d answered write %d, and epoch %d began from write %d of epoch %d",
				calls[0].Verb, old.Node, old.Epoch, old.last.Writes, next.Epoch, next.Writes, next.Parent)
		case !excused && s.detoured(old.Node, between):
			s.Handovers++
			s.require(!lost, Unharmed, between.End, "epoch %d lost work on %s, which was only cut off from the store", old.Epoch, old.Node)
		case s.Kind == history.Sleeper && (!excused || !lost):
			s.require(!lost, Sleeps, between.End, "epoch %d answered write %d, and epoch %d woke with write %d of epoch %d", old.Epoch, old.last.Writes, next.Epoch, next.Writes, next.Parent)
			s.require(excused || between.Length() >= history.IdleAfter, Sleeps, between.End, "epoch %d was suspended while in use", old.Epoch)
		case !excused && slices.ContainsFunc(s.Repeats, func(r history.Repeat) bool { return r.Overlaps(between) }):
			s.require(false, Once, between.End, "epoch %d was replaced when a call was repeated", old.Epoch)
		case !excused && slices.ContainsFunc(s.handovers(old.Node, between), refused):
			s.require(false, Lossless, between.End, "a move failed at its target, and epoch %d did not run on", old.Epoch)
		default:
			s.Failovers++
			s.Recoveries = append(s.Recoveries, next.first.End-old.last.End)
			s.require(excused, Unharmed, between.End, "epoch %d on %s was replaced after %v, with no call or fault to cause it", old.Epoch, old.Node, old.last.End)
		}
	}
	for _, l := range s.lives {
		if s.crowded(l.Node, history.Span{Start: l.first.End, End: l.last.End}) {
			s.Checked[Isolated]++
		}
	}
	if i := slices.IndexFunc(s.Views, func(v history.View) bool { return v.State == "exited" }); i >= 0 {
		s.require(false, Unharmed, s.Views[i].End, "its program was ended")
	}
}

// lostLoading reports whether old's worker was killed while its memory may have been loading, or cut off
// from the store for long while it was still being fetched, and next took its place.
func (s *subject) lostLoading(old, next life) bool {
	loading := history.Span{Start: old.first.Start, End: old.first.End + s.fetching()}
	return old.Generation != 0 && slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
		killed := f.Kind == history.Restart && s.loadsOnDemand() && next.Generation == old.Generation
		return f.Node == old.Node && f.Overlaps(loading) && (killed || s.starves(f))
	})
}

func (s *subject) loadsOnDemand() bool { return s.Kind == history.Large || s.Kind == history.Huge }

func (s *subject) fetching() time.Duration {
	if s.Kind == history.Huge {
		return fetchingHuge
	}
	return fetching
}

func (t *trial) starves(f history.Fault) bool {
	return f.Kind == history.Isolate && t.cuts(f, store) && f.Length() > starvation
}

// detoured reports whether a worker had been cut off from the store for long enough to be drained through the others.
func (t *trial) detoured(node string, span history.Span) bool {
	return slices.ContainsFunc(t.h.Faults, func(f history.Fault) bool {
		return f.Node == node && t.starves(f) && span.Overlaps(history.Span{Start: f.Start + starvation, End: f.End + afterlife})
	})
}

// shed reports whether next took old's place on another worker, as the leader was seen to drain one that was cut off from the store.
func (t *trial) shed(old, next life, span history.Span) bool {
	const listing = 2 * time.Second // It can follow the move by that much.
	return next.Node != old.Node && t.detoured(old.Node, span) && slices.ContainsFunc(t.h.Unhealthy[old.Node], history.Span{Start: span.Start - listing, End: span.End + listing}.Overlaps)
}

// drainsFinish requires that no instance outlives a drain of its node.
func (s *subject) drainsFinish() {
	for _, call := range s.h.Handovers {
		for _, l := range s.lives {
			if call.Verb == "drain" && call.Err == "" && call.Node == l.Node && l.first.End < call.End && call.Start < l.last.End {
				s.require(l.last.Start < call.End, Lossless, call.End, "epoch %d still answered from %s after its drain had returned", l.Epoch, l.Node)
			}
		}
	}
}

// outlastsOutages requires an actor to go on running while only controllers, or only stores, fail.
func (s *subject) outlastsOutages() {
	if s.Kind == history.Sleeper { // It needs both to wake.
		return
	}
	for _, storm := range s.storms {
		role := s.h.Roles[storm.faults[0].Node]
		if role != store && role != controller || s.hits(storm, role) != len(storm.faults) || storm.has(history.Recover) {
			continue
		}
		before, ok := lastBefore(s.Replies, storm.Start)
		if !ok || !s.calm(history.Span{Start: before.Start, End: storm.Start - 1}) {
			continue
		}
		needsStore := role == store && storm.Start < s.born(before.Epoch).End+s.fetching()
		calls := s.handovers(s.Instances[before.Epoch].Node, history.Span{Start: before.Start, End: storm.End})
		// A move whose swap is in doubt waits for the store. No other may stop the actor for long.
		onset := storm.faults[len(storm.faults)-1].Start + time.Second
		if needsStore || slices.ContainsFunc(calls, func(h history.Handover) bool {
			return h.Verb != "move" && h.Verb != "drain" || role == store && h.Start < onset
		}) {
			continue
		}
		held := role == store && s.Kind.RepliesDurably()
		if late, ok := firstAfter(s.Replies, storm.Start+lease); storm.Length() > lease+2*time.Second && !held {
			s.require(ok && late.End < storm.End, Unharmed, storm.End, "it fell silent in an outage of the %ss alone", role)
		}
		if len(calls) > 0 { // The last cut of a move is no routine pause.
			continue
		}
		longest := s.longestGap(storm.Span)
		s.Stops = append(s.Stops, longest)
		s.require(s.limits.Stop == 0 || longest <= s.limits.Stop, Unharmed, storm.End, "it stood still for %v in an outage of the %ss alone", longest, role)
	}
}

// longestGap returns the longest stop that the program reported for the span.
func (s *subject) longestGap(span history.Span) (longest time.Duration) {
	from, to := len(endedBefore(s.Replies, span.Start)), len(endedBefore(s.Replies, span.End))
	for _, r := range s.Replies[from:min(to+1, len(s.Replies))] {
		if r.Epoch == s.Replies[from].Epoch && r.Writes != s.born(r.Epoch).Writes {
			longest = max(longest, r.Gap)
		}
	}
	return longest
}

// measurePauses takes the longest stop around each checkpoint that no fault or handover was near.
func (s *subject) measurePauses() {
	if s.Kind == history.Sleeper || s.Kind == history.Resting { // They read their clocks too seldom.
		return
	}
	for _, ack := range s.Acks {
		before, _ := lastBefore(s.Replies, ack.Start)
		after, ok := firstAfter(s.Replies, ack.End)
		span := history.Span{Start: before.Start, End: after.End}
		if ok && before.Epoch == after.Epoch && s.calm(span) && len(s.handovers(s.Instances[after.Epoch].Node, span)) == 0 {
			s.Pauses = append(s.Pauses, s.longestGap(history.Span{Start: ack.Start, End: after.End}))
		}
	}
	var last history.View
	for _, v := range s.Views {
		if v.Pause > 0 && v.Generation != last.Generation && s.calm(history.Span{Start: last.Start, End: v.End}) {
			s.OwnPauses = append(s.OwnPauses, v.Pause)
		}
		last = v
	}
}

func (t *trial) pausesAreShort() {
	if t.limits.Pause == 0 {
		return
	}
	t.Checked[ShortPauses] = len(t.Pauses)
	if p99 := Quantile(t.Pauses, 0.99); p99 >= t.limits.Pause {
		t.fail(ShortPauses, t.h.Ended, "of %d pauses, the median is %v and the 99th percentile %v", len(t.Pauses), Quantile(t.Pauses, 0.5), p99)
	}
}

// comesBack bounds each silence. Its clock starts again at each new fault on a
// worker, and whenever the cluster has been unable to run an actor.
func (s *subject) comesBack() {
	const step = 100 * time.Millisecond
	s.require(len(s.Denials) == 0, Back, first(s.Denials).End, "the gateway denied %d times that its URL exists", len(s.Denials))
	if s.limits.Recovery == 0 {
		return
	}
	for i, r := range s.Replies {
		end := s.h.Ended
		if i+1 < len(s.Replies) {
			end = s.Replies[i+1].End
		}
		for since, at := r.End, r.End; end-since > s.limits.Recovery; at += step {
			struck := slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
				return s.h.Roles[f.Node] == worker && at-step < f.Start && f.Start <= at
			})
			if struck || !s.able(at) {
				since = at
			} else if at-since > s.limits.Recovery {
				s.require(false, Back, at, "it was silent from %v to %v", r.End, end)
				break
			}
		}
	}
	s.Checked[Back] += max(len(s.lives), 1) - 1
}

func first[T any](list []T) (item T) {
	if len(list) > 0 {
		item = list[0]
	}
	return item
}

// reportsItsOrigin requires inspect to name the generation that the instance itself was told.
func (s *subject) reportsItsOrigin() {
	type claim struct{ epoch, generation uint64 }
	checked := map[claim]bool{}
	for _, v := range s.Views {
		c := claim{v.Epoch, v.RestoredFrom}
		if in, known := s.Instances[v.Epoch]; known && v.Live && !checked[c] {
			checked[c] = true
			s.require(v.RestoredFrom == in.Generation, Back, v.End, "epoch %d began from generation %d, and inspect says %d", v.Epoch, in.Generation, v.RestoredFrom)
		}
	}
}
