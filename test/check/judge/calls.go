package judge

import (
	"slices"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

const (
	rollback = "rollback"
	// skipped is the least that the recovery of a store adds to a generation.
	skipped = 1_000_000
)

// forgetful reports whether most controllers' disks were emptied or set back during the span, which loses the request ids.
func (t *trial) forgetful(span history.Span) bool {
	return slices.ContainsFunc(t.storms, func(s storm) bool {
		wipes := slices.DeleteFunc(slices.Clone(s.faults), func(f history.Fault) bool {
			return f.Kind != history.Wipe && f.Kind != history.OldDisk || !f.Overlaps(span)
		})
		spared, all := t.spared(controller, wipes)
		return all > 0 && 2*spared <= all
	})
}

// repeatsDoNothing requires a repeated call to get its first answer. It explains no end of an instance, unless its id was lost
// and it got another.
func (s *subject) repeatsDoNothing() {
	s.calls = slices.DeleteFunc(slices.Clone(s.h.Handovers), s.passedOver)
	for _, r := range s.Repeats {
		switch {
		case !s.forgetful(history.Span{Start: r.First.Start, End: r.End}):
			s.require(r.Got == "" || r.Got == r.Want, Once, r.End, "a %s got %q, and its repetition %q", r.Verb, r.Want, r.Got)
			s.require(!r.Revived, Once, r.End, "a repeated fork made its copy again")
		case r.Verb != "fork" && r.Got == "":
			s.calls = append(s.calls, history.Handover{Span: r.Span, Verb: r.Verb, Actor: s.name, Err: "no answer"})
		case r.Verb != "fork" && r.Got != r.Want:
			s.calls = append(s.calls, history.Handover{Span: r.Span, Verb: r.Verb, Actor: s.name})
		}
	}
}

// mayFail reports whether a fault, a suspension or the end of the run explains the failure of a call.
func (s *subject) mayFail(call history.Span) bool {
	call.Start -= lease
	stopped := slices.ContainsFunc(s.handovers("", call), func(h history.Handover) bool { return h.Verb != "move" && h.Verb != rollback })
	return stopped || !s.calm(call) || !slices.ContainsFunc(s.h.Mended, func(at time.Duration) bool { return at > call.End })
}

func holds(m *history.Mark, writes uint64) bool { return m.Least <= writes && writes <= m.Most }

// renumbered reports whether a commit is the one that the recovery of a store makes: the generation that was
// newest until then, at least a million higher, and first seen in a head after that recovery had begun.
func (s *subject) renumbered(c history.Commit) bool {
	was := c
	was.Generation = 0
	for _, o := range s.Commits {
		if o.Generation < c.Generation {
			was.Generation = max(was.Generation, o.Generation)
		}
	}
	if c.Generation-was.Generation < skipped || !slices.Contains(s.Commits, was) {
		return false
	}
	after := s.Heads[max(0, slices.IndexFunc(s.Heads, func(h history.Head) bool { return h.Generation >= c.Generation }))]
	var before history.Head
	for _, h := range s.Heads {
		if h.Generation <= was.Generation {
			before = h
		}
	}
	return slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
		return f.Kind == history.Recover && f.Overlaps(history.Span{Start: before.Start, End: after.End})
	})
}

// rollbacksAreExact requires that after a rollback only what began from its target answers, and that it commits once.
func (s *subject) rollbacksAreExact() {
	s.commits = slices.DeleteFunc(slices.Clone(s.Commits), s.renumbered)
	for _, call := range s.h.Handovers {
		m := call.Target
		if m == nil || call.Actor != s.name {
			continue
		}
		s.require(call.Err == "" || s.mayFail(call.Span), Branches, call.End, "a rollback failed: %s", call.Err)
		var began uint64
		for _, in := range s.instances() {
			again := began != 0 && !s.forgetful(history.Span{Start: call.Start, End: s.born(in.Epoch).End})
			if in.Generation > m.Passed && in.Parent == m.Epoch && holds(m, in.Writes) && !again {
				if s.rewinds = append(s.rewinds, in.Epoch); began == 0 {
					began = in.Epoch
				}
			}
		}
		if r, ok := firstAfter(s.Replies, call.End); ok && call.Err == "" {
			s.require(began != 0 && began <= r.Epoch, Branches, r.End, "after a rollback to write %d of epoch %d, epoch %d answered, which began from write %d of epoch %d",
				m.Least, m.Epoch, r.Epoch, s.Instances[r.Epoch].Writes, s.Instances[r.Epoch].Parent)
		}
		if i := slices.IndexFunc(s.commits, func(c history.Commit) bool { return c.Generation == m.Generation }); i >= 0 {
			manifest, before := s.commits[i].Manifest, len(s.commits)
			s.commits = slices.DeleteFunc(s.commits, func(c history.Commit) bool { return c.Generation > m.Passed && c.Manifest == manifest })
			asked := call.Span
			for _, r := range s.Repeats {
				if r.First.Overlaps(call.Span) {
					asked.End = max(asked.End, r.End)
				}
			}
			s.require(before-len(s.commits) <= 1 || s.forgetful(asked), Once, call.End, "generation %d was committed again %d times", m.Generation, before-len(s.commits))
		}
	}
}

// rewound reports whether a rollback came between two epochs.
func (s *subject) rewound(from, to uint64) bool {
	return slices.ContainsFunc(s.rewinds, func(epoch uint64) bool { return from < epoch && epoch <= to })
}

// forksAreExact requires a copy to be whole, to hold the state that was asked for, and to be an actor of its own.
func (s *subject) forksAreExact() {
	for _, f := range s.Forks {
		s.require(f.Err == "" || s.mayFail(f.Span), Branches, f.End, "a fork failed: %s", f.Err)
		s.require(!f.SameIdentity && len(f.Damage) == 0, Branches, f.End, "a fork has its parent's identity (%t), or damage: %q", f.SameIdentity, f.Damage)
		// Controllers that have lost their disks know of no gateway while that is away too.
		near := history.Span{Start: f.Start - lease, End: f.End}
		s.require(!f.NoURL || s.forgetful(near) && s.struck(near, gateway), Branches, f.End, "a fork was given no URL")
		for _, look := range f.Looks {
			s.require(look.Bad == "", Whole, f.End, "in a fork, %s", look.Bad)
			s.require(look.Writes == f.Looks[0].Writes, Branches, f.End, "a fork went from write %d to %d by itself", f.Looks[0].Writes, look.Writes)
			if f.Of != nil {
				s.require(holds(f.Of, look.Writes), Branches, f.End, "a fork has write %d, and not one from %d to %d", look.Writes, f.Of.Least, f.Of.Most)
			}
		}
	}
}

func (t *trial) tenantsStayApart() {
	for _, p := range t.h.Probes {
		if t.Checked[Private]++; !p.Refused {
			t.fail(Private, p.End, "%s", p.What)
		}
	}
}
