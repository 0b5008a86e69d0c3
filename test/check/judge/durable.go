package judge

import (
	"maps"
	"slices"

	"github.com/stet-run/stet/test/check/history"
)

// acksHold requires an acknowledged generation to be new, and to stay in the store.
func (s *subject) acksHold() {
	highest := make([]uint64, len(s.Acks)+1) // among the first so many
	for i, ack := range s.Acks {
		highest[i+1] = max(highest[i], ack.Generation)
	}
	for _, h := range s.Heads {
		acked := highest[len(endedBefore(s.Acks, h.Start))]
		s.require(h.Generation >= acked, Durable, h.End, "generation %d was acknowledged, and the head then had %d", acked, h.Generation)
	}
	for _, ack := range s.Acks {
		h, _ := lastBefore(s.Heads, ack.Start)
		before, _ := lastBefore(s.Replies, ack.Start)
		if after, ok := firstAfter(s.Replies, ack.End); ok && ack.Epoch != 0 {
			s.require(before.Epoch <= ack.Epoch && ack.Epoch <= after.Epoch, OneCommitter, ack.End, "a checkpoint named epoch %d, between answers of %d and %d", ack.Epoch, before.Epoch, after.Epoch)
		}
		prior, _ := lastBefore(s.Acks, ack.Start)
		known := max(h.Generation, prior.Generation)
		s.require(ack.Generation > known || ack.Generation == known && s.rested(ack), OneCommitter, ack.End, "a checkpoint returned generation %d, but %d was committed before the call", ack.Generation, known)
	}
	s.require(len(s.Damage) == 0, Durable, s.h.Ended, "kept generations cannot be read: %q", s.Damage)
}

// savedWhenShort bounds the wait for a checkpoint while the store has room for the live data.
func (s *subject) savedWhenShort() {
	for _, f := range s.h.Faults {
		if f.Kind != history.ShortOfRoom || s.limits.Recovery == 0 {
			continue
		}
		since := f.Start
		for _, ack := range s.Acks[len(endedBefore(s.Acks, f.Start)):] {
			if since < f.End {
				s.require(min(ack.End, f.End)-since <= s.limits.Recovery, Back, ack.End, "it could not be saved from %v on, though %s had room for the live data", since, f.Node)
			}
			since = ack.End
		}
	}
}

// labelsStay requires a labelled generation to be kept.
func (s *subject) labelsStay() {
	if s.Listed {
		s.require(s.Kept == s.Pinned, Durable, s.h.Ended, "generation %d was given a label, which now names %d", s.Pinned, s.Kept)
	}
}

// rested reports whether the actor was suspended in the acknowledged generation, which
// then is its present state: it was told to stop or may sleep, and its next instance began from
// there, or its head says so and a claim of that generation or the end of the run came next, or its head says so before and after the call began.
// A rollback stops the actor too, but then
// the old instance must have been silent since before the call, and the rollback must have been under way.
func (s *subject) rested(ack history.Ack) bool {
	before, _ := lastBefore(s.Replies, ack.Start)
	asleep := history.Span{Start: before.Start, End: ack.End}
	next := slices.ContainsFunc(s.instances(), func(in history.Instance) bool { return in.Epoch > before.Epoch && in.Generation == ack.Generation })
	// A suspension from before the last answer was over by the call.
	rests := func(h history.Head) bool {
		return h.Suspended && h.Generation == ack.Generation && h.Epoch >= before.Epoch
	}
	seen := slices.ContainsFunc(s.Heads, rests)
	prior, _ := lastBefore(s.Heads, ack.Start)
	claimed := slices.ContainsFunc(s.Heads, func(h history.Head) bool {
		return h.Start >= ack.End && h.Epoch > max(before.Epoch, ack.Epoch) && h.Generation == ack.Generation
	})
	throughout := rests(prior) && slices.ContainsFunc(s.Heads, func(h history.Head) bool {
		return h.Start >= ack.Start && rests(h) && h.Epoch == prior.Epoch
	})
	last := !slices.ContainsFunc(s.instances(), func(in history.Instance) bool { return in.Epoch > before.Epoch })
	calls := s.handovers("", asleep)
	told := slices.ContainsFunc(calls, func(h history.Handover) bool { return h.Verb != "move" })
	silent := !slices.ContainsFunc(s.Replies, func(r history.Reply) bool { return r.Epoch <= before.Epoch && r.Start > ack.Start })
	undone := silent && slices.ContainsFunc(calls, func(h history.Handover) bool {
		return h.Verb == rollback && h.Start < ack.End && (h.Err != "" || ack.Start < h.End)
	})
	return (told || s.Kind == history.Sleeper) && (next || throughout || seen && (claimed || last || undone))
}

// committers returns, for each acknowledgment, the epoch that made its generation, or 0 if that is not certain.
func (s *subject) committers() []uint64 {
	byGeneration := map[uint64]uint64{}
	for _, c := range s.commits {
		byGeneration[c.Generation] = c.Epoch
	}
	epochs := make([]uint64, len(s.Acks))
	for i, ack := range s.Acks {
		before, _ := lastBefore(s.Replies, ack.Start)
		if after, ok := firstAfter(s.Replies, ack.End); ok && after.Epoch == before.Epoch {
			epochs[i] = before.Epoch
		} else {
			epochs[i] = byGeneration[ack.Generation]
		}
	}
	return epochs
}

func (s *subject) instances() (list []history.Instance) {
	for _, epoch := range slices.Sorted(maps.Keys(s.Instances)) {
		list = append(list, s.Instances[epoch])
	}
	return list
}

// born returns the first reply of an epoch or of any later one.
func (s *subject) born(epoch uint64) (r history.Reply) {
	if i := slices.IndexFunc(s.lives, func(l life) bool { return l.Epoch >= epoch }); i >= 0 {
		r = s.lives[i].first
	}
	return r
}

// restoresAreLatest requires each instance to begin from no less than any earlier epoch committed.
func (s *subject) restoresAreLatest() {
	reached := map[uint64]uint64{} // the highest generation known to exist by each epoch
	reach := func(epoch, generation uint64) { reached[epoch] = max(reached[epoch], generation) }
	for i, epoch := range s.committers() {
		if epoch != 0 {
			reach(epoch, s.Acks[i].Generation)
		}
	}
	for _, h := range s.Heads {
		reach(h.Epoch, h.Generation)
	}
	for _, v := range s.Views {
		reach(v.Epoch, v.Generation)
	}
	for _, c := range s.commits {
		reach(c.Epoch, c.Generation)
	}
	for _, in := range s.instances() {
		var latest uint64
		for epoch, generation := range reached {
			if epoch < in.Epoch {
				latest = max(latest, generation)
			}
		}
		s.require(in.Generation >= latest, Durable, s.born(in.Epoch).End, "epoch %d began from generation %d, though %d was committed", in.Epoch, in.Generation, latest)
	}
}

// savedWorkSurvives requires every later instance to remember each write that was answered before
// an acknowledged checkpoint was asked for, by the instance that took it or that still had the actor then.
func (s *subject) savedWorkSurvives() {
	saved := map[uint64]uint64{} // writes, by epoch
	for i, epoch := range s.committers() {
		if before, ok := lastBefore(s.Replies, s.Acks[i].Start); ok && (before.Epoch == epoch || s.heldAt(s.life(before.Epoch), s.Acks[i].Start)) {
			saved[before.Epoch] = max(saved[before.Epoch], before.Writes)
		}
	}
	s.survive(saved, Durable)
}

// ageIsTrue requires every later instance to remember what was answered before the cut whose age inspect gave.
func (s *subject) ageIsTrue() {
	saved := map[uint64]uint64{}
	for _, v := range s.Views {
		if v.Age == nil || !v.Live {
			continue
		}
		cut := v.Start - *v.Age - *v.Age/100
		if before, ok := lastBefore(s.Replies, cut); ok && before.Epoch == v.Epoch {
			saved[v.Epoch] = max(saved[v.Epoch], before.Writes)
		}
	}
	s.survive(saved, Fresh)
}

// survive requires every later instance to remember so many writes of each epoch, but for a rollback.
func (s *subject) survive(saved map[uint64]uint64, p Promise) {
	epochs := slices.Sorted(maps.Keys(saved))
	for _, in := range s.instances() {
		// What came before its parent is the parent's to answer for.
		for _, epoch := range epochs {
			if in.Parent <= epoch && epoch < in.Epoch && !s.rewound(epoch, in.Epoch) {
				s.require(in.Parent == epoch && in.Writes >= saved[epoch], p, s.born(in.Epoch).End,
					"write %d of epoch %d was saved, but epoch %d began from write %d of epoch %d", saved[epoch], epoch, in.Epoch, in.Writes, in.Parent)
			}
		}
	}
}

// cutsAreWhole requires that the program, which compares all its state in each new epoch, never complains.
// Only the death of its worker's tracer may interrupt one of its calls. A transfer may also end in a node that is paused, or at a long fence.
func (s *subject) cutsAreWhole() {
	var before history.Reply
	for _, r := range s.Replies {
		between := history.Span{Start: before.Start, End: r.End}
		untraced := func() bool {
			since := history.Span{Start: between.Start - lease, End: between.End}
			return slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
				// A first reply may bring the counts of a parent, which ran anywhere.
				return f.Kind == history.Tracer && f.Overlaps(since) && (before.Epoch == 0 || slices.Contains(s.hosts(since), f.Node))
			})
		}
		if r.Interrupted > before.Interrupted {
			s.require(untraced(), Whole, r.End, "a call failed with EINTR in epoch %d", r.Epoch)
		}
		if r.Shortened > before.Shortened {
			s.require(untraced() || s.mayFreeze(between), Whole, r.End, "a transfer was cut short in epoch %d", r.Epoch)
		}
		before = r
	}
	for _, l := range s.lives {
		if l.last.Bad != "" {
			first := s.Replies[slices.IndexFunc(s.Replies, func(r history.Reply) bool { return r.Bad != "" })]
			s.require(false, Whole, first.End, "%s", first.Bad)
			return // It repeats its complaint from then on.
		}
		s.Checked[Whole]++
	}
}
