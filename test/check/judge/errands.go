package judge

import (
	"slices"

	"github.com/stet-run/stet/test/check/history"
)

// atStake gives the promise that each kind of errand puts to the test.
var atStake = map[history.ErrandKind]Promise{
	history.Resets: Connected, history.EarlyReply: Delivered, history.Downloads: Output, history.SlowReader: Output,
	history.RepeatedUpdate: Once, history.LateUpdate: Durable, history.Deletes: Whole,
	history.ForksForTasks: Restorable, history.WatchesRemoved: Restorable, history.StaysEmpty: Lossless,
}

// errandsGoRight requires of each errand the right outcome, or an open failure with a cause.
func (t *trial) errandsGoRight() {
	for _, e := range t.h.Errands {
		s := &subject{trial: t, name: string(e.Kind), calls: t.h.Handovers}
		forgotten := e.Kind == history.RepeatedUpdate && t.forgetful(e.Span)
		if s.require(e.Wrong == "" || forgotten, atStake[e.Kind], e.End, "%s", e.Wrong) && e.Err != "" {
			s.require(s.mayFail(e.Span), atStake[e.Kind], e.End, "with no fault near, %s", e.Err)
		}
	}
}

// planned reports whether the only trouble near a span is a planned restart, of one node at a time.
func (s *subject) planned(span history.Span) bool {
	span.Start -= lease
	storms := slices.DeleteFunc(slices.Clone(s.storms), func(o storm) bool { return !o.Overlaps(span) })
	return s.limits.Stop != 0 && len(storms) > 0 &&
		!slices.ContainsFunc(storms, func(o storm) bool { return len(o.faults) > 1 || !o.has(history.Terminate) }) &&
		!slices.ContainsFunc(s.handovers("", span), func(h history.Handover) bool { return h.Verb != "move" })
}
