package sim

import (
	"path"
	"testing"

	"github.com/stet-run/stet/test/check/plant"
)

// TestPlantedBugsAreCaught compiles the simulation again with each bug, and expects one of its checks to speak.
func TestPlantedBugsAreCaught(t *testing.T) {
	const dir = "internal/node/life/"
	for _, bug := range []struct{ name, file, old, new, caught string }{
		{"thaw of an outdated copy", "start.go", "l.state == Frozen && !l.plan.is(epoch, successorOf(seen, cut))", "l.state == Frozen && l.plan.Epoch != epoch", "and its head names"},
		{"thaw of a rehearsal", "start.go", "r.Rehearsal && l.order == nil", "false", "a rehearsal of"},
		{"an epoch runs twice", "start.go", "seen.Owner == self && seen.Epoch > l.spent", "seen.Owner == self", "a second time"},
		{"a loss is not recorded", "life.go", "l.ran = l.plan.Epoch", "l.ran = 0", "ends without a loss"},
		{"handover without a rebuild", "handover.go", "if !h.moves {\n\t\t\th.commit(false)", "if true {\n\t\t\th.commit(false)", "and was rebuilt on"},
		{"handover without the fence", "handover.go", "h.try(Step{Kind: Fence}", "func(_ Step, then func(Result)) { then(Result{}) }(Step{}", "since its last cut|may still run|and its head names"},
		{"thaw before the swap", "life.go", "if !l.failed(r.Err) {\n\t\t\tl.own(r.Head)", "if r.Head.Owner = to; r.Err != nil || true {\n\t\t\tl.own(r.Head)", "and its head names|may still run"},
		{"a failed move ends the actor", "handover.go", "h.thaw(func() { h.finish(err) })", "h.fail(err)", "the move says"},
		{"copies never expire", "life.go", "l.state == Frozen && n.now >= l.expiry", "l.state == Frozen && n.now >= l.expiry && func() bool { l.expiry += 1e12; return false }()", "2 instances"},
	} {
		plant.Expect(t, bug.name, plant.Edit{File: dir + bug.file, Old: bug.old, New: bug.new}, "NeverTwo|AMove|ACopy", bug.caught)
	}
	const rule = "internal/snapshot/heads/provisional.go"
	for _, bug := range []struct{ name, file, old, new, run, caught string }{
		{"a hearing before the commit", dir + "adopt.go", "		a.become(Unheard)\n", "a.become(Unheard); a.settled = cmp.Or(a.settled, &a.claimed); a.hear()\n", "RunsAtOnce", "is heard, and"},
		{"a hearing after the deadline", dir + "adopt.go", " && a.settled.Has(a.stored.Kept)", "", "MissesItsDeadline", "is heard, and"},
		{"a fallback while the commit may land", dir + "adopt.go", "		default:\n			a.forgo()", "default: a.settled = &a.claimed", "CommitIsLate", "and its head names|a later instance has been heard"},
		{"an adoption without its upload", dir + "adopt.go", "a.stored = r.Provisional", "a.stored = a.cut", "RunsAtOnce", "was not stored"},
		{"an unheard exit", dir + "life.go", "	case l.adoption != nil:", "case l.state == Unheard && l.exit != nil: l.recordExit(); case l.adoption != nil:", "EachStepOfATakeover/exits", "is unheard, and is told"},
		{"an unheard instance is reported", dir + "life.go", "s >= Running", "s >= Unheard", "RunsAtOnce", "is unheard, and is reported"},
		{"a claim voids the cut", dir + "adopt.go", "claim.Unheard = true", "", "IsCutShort", "is lost"},
		{"an adoption over a later commit", rule, "k.Cut.Sequence < p.Cut.Sequence", "true", "OrderOfCuts", "over a newer generation"},
		{"a commit voids the cut", rule, " || k.Cut.Epoch == p.Epoch && k.Cut.Sequence < p.Cut.Sequence", "", "OrderOfCuts", "0 cuts are adopted"},
		{"an adoption after another instance", rule, " && h.LastHeard() == Instance{p.Node, p.Epoch}", "", "IgnoresACut", "a later instance has been heard"},
	} {
		plant.Expect(t, bug.name, plant.Edit{File: bug.file, Old: bug.old, New: bug.new}, bug.run, bug.caught)
	}
	const amongFaults, ages, rates = "SavesAmong", "NothingBut", "RatesOfCommits"
	for _, bug := range []struct{ name, file, old, new, test, caught string }{
		{"a spooled cut answers a request", "save/cut.go", "	if !o.commits {\n", "	if job.tell(o); !o.commits {\n", amongFaults, "is acknowledged, and"},
		{"a commit beside another", "save/machine.go", "case m.commit.state != None:", "case m.commit.state != None && m.submitted == nil:", amongFaults, "two uploads|beside another upload"},
		{"an untried cut is committed", "save/commit.go", " || m.newest.untried", "", amongFaults, "is stored untried"},
		{"a failed cut is forgotten", "save/cut.go", "Err: o.Err, Again: again", "Again: again", amongFaults, "forgets the changes"},
		{"routine cuts in a departure", "save/machine.go", "case m.departure.state == departed:", "case false:", amongFaults, "beside its departure"},
		{"a round departs", "save/departure.go", "		m.hurry(job)\n", "m.departure.state = departed; m.hurry(job)\n", "AHandoverStops", "a death would lose"},
		{"a last cut departs before it can begin", "save/departure.go", "	m.submitted = job\n", "if m.submitted = job; job.Purpose == Flush { m.departure.state = departed }\n", amongFaults + "|AHandoverStops", "a death would lose|has not been cut"},
		{"a commit stops cuts", "save/machine.go", "return m.cutBesideCommit()", "return false", ages, "a death would lose"},
		{"a swap in doubt stops cuts", "save/cut.go", "if patience > 0 {", "if false {", ages, "a death would lose"},
		{"a commit voids the follower's cut", "../snapshot/heads/provisional.go", " || k.Cut.Epoch == p.Epoch && k.Cut.Sequence < p.Cut.Sequence", "", ages, "a death would lose"},
		{"a small cut is spooled", "save/cut.go", "bytes > mostLent", "bytes > 0", rates, "through its spool"},
		{"a cloud takes every cut", "sched/stream.go", "case r.Commit == 0:", "case true:", rates, "too often"},
		{"a request waits for the rate", "sched/plan.go", "(a.asked || !a.spools &&", "(!a.spools &&", rates, "a request is"},
		{"a follower that refuses counts", "sched/stream.go", "case a.Lags(now) ||", "case", rates, "whose follower refuses"},
	} {
		plant.Expect(t, bug.name, plant.Edit{File: path.Join("internal/node", bug.file), Old: bug.old, New: bug.new}, bug.test, bug.caught)
	}
	for name, edit := range map[string]plant.Edit{
		"a kept actor is given away":   {File: "internal/control/placement/keep.go", Old: "slices.Contains(t.kept, a.ID)", New: "t == nil"},
		"the leader's word comes late": {File: dir + "keep.go", Old: " || n.now >= max(l.safeUntil, l.vouchedUntil)", New: ""},
	} {
		plant.Expect(t, name, edit, "AKeptActor", "its head names|may still run|is removed, and runs")
	}
}
