package placement

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/lease"
)

func TestTheVersionRisesOnlyWithTheLastNodeAndNeverFalls(t *testing.T) {
	const old, next = version.Oldest, version.Oldest + 1
	owner := func(name string) lease.Owner { return lease.Owner{Node: name, Lease: "lease"} }
	index := Index{Nodes: []NodeRecord{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Leases: []lease.Owner{owner("a"), owner("b"), owner("c")}}
	s := New(0, Config{Index: index})
	renew := func(name string, has, heard, want version.Version) {
		t.Helper()
		s.Renew(time.Millisecond, Renewal{
			Owner: owner(name), Report: &Report{Lease: "lease", Version: 1}, ClusterVersion: heard,
			Capacity: Capacity{Memory: 1 << 40, MemoryFree: 1 << 40, Version: has},
		})
		if s.Version() != want {
			t.Fatalf("after %s renewed at version %d the cluster has %d, want %d", name, has, s.Version(), want)
		}
	}
	fits := func(want bool) {
		t.Helper()
		if reason := s.misfit(s.nodes["c"], need{}); (reason == "") != want {
			t.Fatalf("in a cluster of version %d, worker c %q", s.Version(), reason)
		}
		if v, _ := s.Node(time.Millisecond, "c"); (v.Reason == "") != want {
			t.Fatalf("in a cluster of version %d, worker c is listed with %q", s.Version(), v.Reason)
		}
	}
	s.SetOthersVersion(next)
	renew("a", next, old, old)
	renew("b", next, old, old)
	renew("c", old, old, old)
	fits(true)
	s.SetOthersVersion(old)
	renew("c", next, old, old)
	s.SetOthersVersion(next)
	renew("c", next, old, next)
	renew("c", old, old, next)
	fits(false)

	s = New(0, Config{Index: index})
	renew("c", old, old, old)
	renew("a", next, next, next)
	fits(false)
}
