package sim

import (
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
	for name, edit := range map[string]plant.Edit{
		"a fallback while the adoption may land": {File: dir + "adopt.go", Old: "a.retry(began, a.commit)", New: "_, a.settled = began, &a.claimed"},
		"an adoption without its upload":         {File: dir + "adopt.go", Old: "a.stored = r.Provisional", New: "a.stored = a.cut"},
	} {
		plant.Expect(t, name, edit, "Adoption", "a provisional cut of|and its head names")
	}
	const saving = "internal/node/save/"
	for _, bug := range []struct{ name, file, old, new, caught string }{
		{"a spooled cut answers a request", "cut.go", "	case promotes:\n", "	case promotes:\n job.tell(o)\n", "is acknowledged, and"},
		{"a commit beside a promotion", "cut.go", "if m.promotion.state == None {", "if true {", "two uploads|beside another upload"},
		{"an untried cut is promoted", "promotion.go", " || newest.untried", "", "is stored untried"},
		{"a failed cut is forgotten", "cut.go", "Err: o.Err, Again: again", "Again: again", "forgets the changes"},
		{"routine cuts in a departure", "machine.go", "case m.departure.state == departed:", "case m.departure.state == departed && m.submitted != nil:", "beside its departure"},
	} {
		plant.Expect(t, bug.name, plant.Edit{File: saving + bug.file, Old: bug.old, New: bug.new}, "SavesAmong", bug.caught)
	}
	for name, edit := range map[string]plant.Edit{
		"a kept actor is given away":   {File: "internal/control/placement/keep.go", Old: "slices.Contains(t.kept, a.ID)", New: "t == nil"},
		"the leader's word comes late": {File: dir + "keep.go", Old: " || n.now >= max(l.safeUntil, l.vouchedUntil)", New: ""},
	} {
		plant.Expect(t, name, edit, "AKeptActor", "its head names|may still run|is removed, and runs")
	}
}
