package plant

import (
	"maps"
	"slices"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
)

// All yields each bug, with the rule that must catch it, or "" if any rule of its promise may.
func All(yield func(rule string, bug Bug) bool) {
	byRule := maps.Clone(burstyBugs)
	byRule[""] = Bugs
	for _, rule := range slices.Sorted(maps.Keys(byRule)) {
		for _, bug := range byRule[rule] {
			if !yield(rule, bug) {
				return
			}
		}
	}
}

// burstyBugs need bursty actors. Each is listed under the rule that must catch it.
var burstyBugs = map[string][]Bug{
	"noneIsHeardEarly": {
		{"unheard-link-is-open", judge.Fenced, history.Plain, times(3, "hot-unheard"), []Edit{{
			"internal/node/actor/unheard.go", "in.admitUnlinked(head.Owner.Lease)", "in.admit(head.Owner.Lease)",
		}}},
		{"unheard-takes-calls", judge.Fenced, history.Plain, times(5, "hot-unheard"), []Edit{{
			"internal/node/worker/steps.go", "r.ThawUnheard(ctx, s.Head, s.Cut.Kept)", "r.ThawUnheard(ctx, s.Head, s.Cut.Kept); l.startConnections(r, s.Head); l.publish(r, s.Head)",
		}}},
	},
	"firstSendsWait": {
		{"unheard-sends-time-out", judge.Unharmed, history.Plain, times(6, "hot-unheard-store-fails"), []Edit{
			{"internal/node/actor/unheard.go", "askPatience = 500 * time.Millisecond", "askPatience = time.Hour"},
			{"internal/node/network/plug.go", `"127"`, `"1"`},
		}},
	},
	"followersCutsStand": {
		{"outage-voids-cut", judge.Fresh, history.Plain, times(6, "hot-unheard-store-fails"), []Edit{{
			"internal/node/life/adopt.go", "a.refusals < uploadRefusals:", "false:",
		}}},
	},
}
