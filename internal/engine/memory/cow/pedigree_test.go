package cow

import (
	"context"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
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

// siblings is a lineage with one order, in which init forks pid 2 and then pid 3, which is fresh and forks pid 4.
type siblings struct{}

func (siblings) Arrange(Order) ([]Fork, error) {
	return []Fork{{Parent: 1, Child: 2}, {Parent: 1, Child: 3}, {Parent: 3, Child: 4}}, nil
}
func (siblings) Births() []pidns.ActorPID       { return []pidns.ActorPID{2, 3, 4} }
func (siblings) Fresh() map[pidns.ActorPID]bool { return map[pidns.ActorPID]bool{3: true} }

func TestAFreshFamilyGetsOneCopyIfThereIsRoom(t *testing.T) {
	const size = 1 << 20
	var spaces []Space
	for _, pid := range (siblings{}).Births() {
		spaces = append(spaces, Space{pid, page.Ranges{{End: size}}, func(_ context.Context, _ page.Ranges, put func([]byte, uint64) error) error {
			return put(make([]byte, size), 0)
		}})
	}
	for room, copied := range map[int64]uint64{size: size, size - 1: 0} {
		plan, err := NewPlan(t.Context(), spaces, siblings{}, room)
		if err != nil || plan.Waste != copied || plan.Spared != 2*size-copied || plan.Forks[1].Fresh != (copied > 0) {
			t.Errorf("with room for %d: %+v, %v", room, plan, err)
		}
	}
}

// orphaned is like siblings, but pid 4 is an orphan, which init forks unless it has a foster.
type orphaned struct{ siblings }

func (orphaned) Arrange(o Order) ([]Fork, error) {
	if o.Fosters[4] == 3 {
		return []Fork{{Parent: 1, Child: 2}, {Parent: 1, Child: 3}, {Parent: 3, Child: 5}, {Parent: 3, Child: 4}}, nil
	}
	return []Fork{{Parent: 1, Child: 2}, {Parent: 1, Child: 4}, {Parent: 1, Child: 3}, {Parent: 3, Child: 5}}, nil
}

// The orphan has the fresh family's pages, but for one that is like pid 2's.
func TestOnePageIsCopiedSoonerThanAllOfAFreshFamilys(t *testing.T) {
	const size = 1 << 20
	var spaces []Space
	for pid := pidns.ActorPID(2); pid <= 5; pid++ {
		data := make([]byte, size)
		if data[0] = byte(pid % 2); pid == 2 {
			data = data[:page.Size]
		}
		spaces = append(spaces, Space{pid, page.Ranges{{End: uint64(len(data))}}, func(_ context.Context, _ page.Ranges, put func([]byte, uint64) error) error {
			return put(data, 0)
		}})
	}
	if plan, err := NewPlan(t.Context(), spaces, orphaned{}, size); err != nil || plan.Waste != page.Size {
		t.Errorf("%+v, %v", plan, err)
	}
}
