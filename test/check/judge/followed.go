package judge

import (
	"slices"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

// leastAdoption is the shortest time that a follower has to store its cut.
const leastAdoption = 10 * time.Second

// confirmedWorkSurvives requires every later instance to remember what was answered before a call that said that the actor is saved.
// A call during which the actor may have failed over says that of the next instance.
func (s *subject) confirmedWorkSurvives() {
	saved := map[uint64]uint64{}
	for _, c := range s.Confirmations {
		if before, ok := lastBefore(s.Replies, c.Start); ok && !s.mayEnd(s.Instances[before.Epoch].Node, history.Span{Start: before.Start, End: c.End - 1}) {
			saved[before.Epoch] = max(saved[before.Epoch], before.Writes)
		}
	}
	s.survive(saved, Durable)
}

// followersCutsStand requires the next instance to remember all that is in any cut which inspect has shown on the follower.
// No commit, no restart of the owner and no failure of the store or the controllers alone excuses a loss.
func (s *subject) followersCutsStand() {
	saved := map[uint64]uint64{}
	for _, v := range s.Views {
		if v.FollowerAge == nil || !v.Live {
			continue
		}
		cut := v.Start - *v.FollowerAge - *v.FollowerAge/100
		before, ok := lastBefore(s.Replies, cut)
		if ok && before.Epoch == v.Epoch && !s.mayVoid(s.Instances[v.Epoch].Node, history.Span{Start: cut, End: s.born(v.Epoch + 1).End}) {
			saved[v.Epoch] = max(saved[v.Epoch], before.Writes)
		}
	}
	s.survive(saved, Fresh)
}

// mayVoid reports whether a cut of owner's may be lost during the span: another worker failed or lost its lease,
// its copies were damaged, the upload was too slow for the deadline, or a drain was forced.
// Without limits on speed, a slow machine may have missed that deadline too.
func (s *subject) mayVoid(owner string, span history.Span) bool {
	if s.limits.Lag == 0 && span.Length() > leastAdoption {
		return true
	}
	return s.mayEnd("", span) || s.forced(owner, span) || slices.ContainsFunc(s.allFaults, func(f history.Fault) bool {
		late := f.Slow && min(f.End, span.End)-max(f.Start, span.Start) > leastAdoption
		return f.Overlaps(span) && (s.h.Roles[f.Node] == worker && f.Node != owner && !f.Slow || late || f.Kind == history.ShortOfRoom)
	})
}

// cutsGoOn bounds the age of a bursty actor's newest cut, on its follower or in the store. Neither a restart of
// its worker nor an outage of the store stops that clock. It starts again when another worker fails or returns.
func (s *subject) cutsGoOn() {
	if !s.Bursty || s.limits.Lag == 0 {
		return
	}
	var blamed, newest time.Duration
	for _, v := range s.Views {
		if v.FollowerAge != nil { // A new worker, or one that has another follower, does not know of that cut.
			newest = max(newest, v.End-*v.FollowerAge)
		}
		in, known := s.Instances[v.Epoch]
		window := history.Span{Start: v.Start - s.limits.Lag, End: v.End}
		if !known || !v.Live || v.Age == nil || window.Start < max(blamed, s.born(v.Epoch).End) || s.mayLag(in.Node, window) {
			continue
		}
		if age := min(*v.Age, v.End-newest); !s.require(age <= s.limits.Lag, Fresh, v.End, "its newest cut, on its follower or in the store, was %v old", age) {
			blamed = v.End
		}
	}
}

// mayLag reports whether an actor on owner may have had no follower for a part of the window, or no way to reach it.
func (s *subject) mayLag(owner string, window history.Span) bool {
	var away, others int
	for _, f := range s.h.Faults {
		switch role := s.h.Roles[f.Node]; {
		case !f.Overlaps(window) || f.Node == owner && s.restartsInTime(f):
		case role == store || role == controller:
			others = 1
		case role != worker:
		case f.Node == owner || f.Start > window.Start || f.End < window.End:
			return true
		default:
			away++
		}
	}
	return away > 0 && away+others > 1 || s.mayEnd("", window) || len(s.handovers(owner, window)) > 0
}
