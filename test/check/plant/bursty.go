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
		{"unheard-link-is-open", judge.Fenced, history.Plain, times(4, "hot-unheard"), []Edit{{
			"internal/node/actor/unheard.go", "UnifiedPath(), nil,", "UnifiedPath(), in.link,",
		}}},
		{"unheard-takes-calls", judge.Fenced, history.Plain, times(6, "hot-unheard"), []Edit{{
			"internal/node/worker/steps.go", "case life.Hear:\n\t\tres.Err", "if s.Unheard && res.Err == nil { l.startConnections(r, s.Head); l.publish(r, s.Head) }\ncase life.Hear: res.Err",
		}, {
			"internal/node/life/adopt.go", "a.become(Unheard)", "a.become(Unheard); a.node.reply(Reply{Order: a.order})",
		}}},
	},
	"firstSendsWait": {
		{"unheard-sends-time-out", judge.Unharmed, history.Plain, times(6, "hot-unheard-store-fails"), []Edit{{
			"internal/node/worker/thaw.go", "askPatience = 2 * time.Second", "askPatience = time.Hour",
		}}},
	},
	"confirmedWorkSurvives": {
		{"follower-confirms", judge.Durable, history.Plain, times(6, "hot-saved-and-both-lost"), []Edit{{
			"internal/node/save/cut.go", "c.job.Purpose == Follow ||", `c.job.Purpose == Follow || c.job.Purpose == Requested && c.job.Label == "" ||`,
		}}},
	},
	"cutsGoOn": {
		{"outage-stops-cuts", judge.Fresh, history.Plain, times(2, "hot-long-outage"), []Edit{{
			"internal/node/save/machine.go", "return m.cutBesideCommit()", "return false",
		}}},
	},
	"followersCutsStand": {
		{"outage-voids-cut", judge.Fresh, history.Plain, times(6, "hot-unheard-store-fails"), []Edit{{
			"internal/node/life/adopt.go", "a.refusals < uploadRefusals:", "false:",
		}}},
	},
}
