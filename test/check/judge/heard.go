package judge

import (
	"slices"

	"github.com/stet-run/stet/test/check/history"
)

// noneIsHeardEarly requires that the head has an instance's generation before any word of that instance comes,
// and that no word comes of an instance that was discarded for another of its epoch.
func (s *subject) noneIsHeardEarly() {
	origins := map[uint64]uint64{}
	for epoch, in := range s.Instances {
		origins[epoch] = in.Generation
	}
	for _, w := range s.Words {
		if origin, known := origins[w.Epoch]; !known {
			origins[w.Epoch] = w.Generation
		} else if !s.require(origin == w.Generation, Fenced, w.At, "epoch %d was heard from generation %d by %s, and also from generation %d", w.Epoch, w.Generation, w.Channel, origin) {
			continue
		}
		if h, ok := firstAfter(s.Heads, w.At); ok {
			s.require(h.Epoch >= w.Epoch && h.Generation >= w.Generation, Fenced, w.At,
				"epoch %d was heard from generation %d by %s, and the head then had generation %d and epoch %d", w.Epoch, w.Generation, w.Channel, h.Generation, h.Epoch)
		}
	}
}

// firstSendsWait requires an instance's first connection and look-up to succeed, however long it was unheard.
// A fault of the egress node or of its own worker may fail them, but none that only keeps that worker from the store.
// A slow machine may too, so this counts as a limit on speed.
func (s *subject) firstSendsWait() {
	if s.limits.Stop == 0 {
		return
	}
	for _, w := range s.Words {
		in, known := s.Instances[w.Epoch]
		if !known || w.Channel != history.ByConnection && w.Channel != history.ByLookUp {
			continue
		}
		span := history.Span{End: w.At}
		for _, l := range s.lives {
			if l.Epoch < w.Epoch {
				span.Start = l.last.Start
			}
		}
		struck := slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
			return f.Overlaps(span) && f.Node == in.Node && !slices.Equal(f.Peers, []string{store})
		})
		excused := struck || s.struck(history.Span{Start: span.Start - lease, End: span.End}, egress) || s.mayEnd("", span) || len(s.handovers(in.Node, history.Span{Start: w.At, End: w.At})) > 0
		s.require(!w.Failed || excused, Unharmed, w.At, "the first %s of epoch %d failed", w.Channel, w.Epoch)
	}
}
