package placement

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

func TestTheFloorRisesOnlyWithTheLastWorkerAndNeverFalls(t *testing.T) {
	owner := func(name string) lease.Owner { return lease.Owner{Node: name, Lease: "lease"} }
	index := Index{Nodes: []NodeRecord{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Leases: []lease.Owner{owner("a"), owner("b"), owner("c")}}
	s := New(0, Config{Index: index})
	renew := func(name string, level, heard, want int) {
		t.Helper()
		s.Renew(time.Millisecond, Renewal{
			Owner: owner(name), Report: &Report{Lease: "lease", Version: 1}, Floor: heard,
			Capacity: Capacity{Memory: 1 << 40, MemoryFree: 1 << 40, Level: level},
		})
		if s.Floor() != want {
			t.Fatalf("after %s renewed at level %d the floor is %d, want %d", name, level, s.Floor(), want)
		}
	}
	fits := func(n need, want bool) {
		t.Helper()
		if reason := s.misfit(s.nodes["c"], n); (reason == "") != want {
			t.Fatalf("with the floor at %d, for %+v worker c %q", s.Floor(), n, reason)
		}
	}
	renew("a", 2, 0, 1)
	renew("b", 2, 0, 1)
	renew("c", 0, 0, 1)
	fits(need{}, true)
	renew("c", 2, 0, 2)
	renew("c", 0, 0, 2)
	fits(need{}, false)

	s = New(0, Config{Index: index})
	renew("c", 0, 0, 1)
	renew("a", 2, 2, 2)
	fits(need{}, false)
}
