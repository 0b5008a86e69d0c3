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
	history.RepeatedNap: Once, history.RevokedStreams: Private, history.Quotas: Private, history.Crowds: Isolated, history.Bystander: Isolated,
	history.ForgedHeaders: Private, history.TemplatesPast: Private, history.LineOfForks: Branches,
	history.Restarts: Lossless, history.RepeatedRestart: Once, history.Resizes: Durable, history.Exports: Branches,
	history.Audited: Once, history.RereadsFeed: Durable, history.RestartsFollowed: Lossless, history.RollsBackFollowed: Branches,
	history.LostCallers: Output, history.Outgrows: Unharmed, history.RefusesRecovery: Durable, history.RefusesBundle: Private, history.OutlivesZone: Back,
	history.ExitsUnheard: Fenced, history.SavesFollowed: Durable,
}

// IsErrand reports whether name is that of a kind of errand.
func IsErrand(name string) bool { return atStake[history.ErrandKind(name)] != 0 }

// remembered lists the errands that rest on what only the controllers' disks hold.
var remembered = []history.ErrandKind{history.RepeatedUpdate, history.RepeatedNap, history.RepeatedRestart, history.Audited}

// errandsGoRight requires of each errand the right outcome, or an open failure or a delay with a cause.
// A greedy neighbour is none for the errands that are about it.
func (t *trial) errandsGoRight() {
	lonely := *t
	lonely.storms = stormsOf(without(t.h, history.Neighbour))
	for _, e := range t.h.Errands {
		s := &subject{trial: t, name: string(e.Kind), calls: t.h.Handovers}
		if atStake[e.Kind] == Isolated {
			s.trial = &lonely
		}
		t.under(string(e.Kind), func() { s.errandGoesRight(e) })
	}
}

// errandGoesRight counts an errand as a case only if all its steps succeeded, as it may have looked at nothing otherwise.
func (s *subject) errandGoesRight(e history.Errand) {
	p := atStake[e.Kind]
	switch {
	case e.Wrong != "" && (!slices.Contains(remembered, e.Kind) || !s.forgetful(e.Span)):
		s.require(false, p, e.End, "%s", e.Wrong)
	case e.Err == "":
		s.Checked[p]++
	case !s.mayFail(e.Span):
		s.require(false, p, e.End, "with no fault near, %s", e.Err)
	}
	switch {
	case e.Late == "":
	case p == Back && s.limits.Recovery != 0:
		s.require(false, p, e.End, "%s", e.Late)
	case s.limits.Stop != 0 && !s.mayFail(e.Span):
		s.require(false, p, e.End, "with no fault near, %s", e.Late)
	}
}

// planned reports whether the only trouble near a span is a planned restart, of one node at a time.
func (s *subject) planned(span history.Span) bool {
	span.Start -= lease
	storms := slices.DeleteFunc(slices.Clone(s.storms), func(o storm) bool { return !o.Overlaps(span) })
	return len(storms) > 0 &&
		!slices.ContainsFunc(storms, func(o storm) bool { return len(o.faults) > 1 || !o.has(history.Terminate) }) &&
		!slices.ContainsFunc(s.handovers("", span), func(h history.Handover) bool { return h.Verb != "move" })
}
