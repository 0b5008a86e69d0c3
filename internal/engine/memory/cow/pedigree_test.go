package cow

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/pidns"
)

// Processes fork and write one page at random. Rebuilding by the same forks takes no more copies of it than they had.
func TestARouteNeedsNoMorePagesThanTheFamilyHad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var forks []Fork
		version, next := []int{0}, 1 // by pid, less one
		for range rapid.IntRange(1, 60).Draw(t, "steps") {
			switch p := pidns.ActorPID(rapid.IntRange(0, len(version)-1).Draw(t, "process")); rapid.IntRange(0, 2).Draw(t, "step") {
			case 0:
				version[p], next = next, next+1
			default:
				version = append(version, version[p])
				forks = append(forks, Fork{Parent: p + 1, Child: pidns.ActorPID(len(version))})
			}
		}
		spaces, had := []Space(nil), map[int]bool{}
		var holdings []holding
		for p := pidns.ActorPID(1); p < pidns.ActorPID(len(version)); p++ {
			if rapid.IntRange(0, 4).Draw(t, "alive") > 0 {
				holdings, had[version[p]] = append(holdings, holding{len(spaces), version[p]}), true
				spaces = append(spaces, Space{Pid: p + 1})
			}
		}
		tree := newTree(spaces, forks)
		r := tree.route(holdings)
		if pages := len(r.loads) + len(holdings) - len(r.heirs); pages != len(had) {
			t.Fatalf("%d pages for %d versions", pages, len(had))
		}
		has := make([]int, tree.Nodes)
		for i, f := range tree.Forks {
			if len(r.loads) > 0 && r.loads[0].fork == i {
				has[f.Parent], r.loads = 1+holdings[r.loads[0].space].version, r.loads[1:]
			}
			has[f.Child] = has[f.Parent]
		}
		for _, space := range r.heirs {
			if got := has[tree.Leaves[space]] - 1; got != holdings[space].version {
				t.Fatalf("space %d inherits version %d for %d", space, got, holdings[space].version)
			}
		}
	})
}
