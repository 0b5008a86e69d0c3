package placement

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

func TestAnActorGoesWhereItsFilesFit(t *testing.T) {
	free := map[string]int64{"full": 0, "tight": 1 << 30, "roomy": 8 << 30}
	var index Index
	for name := range free {
		index.Nodes, index.Leases = append(index.Nodes, NodeRecord{Name: name}), append(index.Leases, lease.Owner{Node: name, Lease: "lease"})
	}
	s := New(0, Config{Index: index})
	for _, owner := range index.Leases {
		s.Renew(time.Millisecond, Renewal{
			Owner: owner, Report: &Report{Lease: "lease", Version: 1},
			Capacity: Capacity{Memory: 1 << 40, MemoryFree: 1 << 40, Disk: 1 << 40, DiskFree: free[owner.Node]},
		})
	}
	for range 20 {
		if n, err := s.place(need{disk: 5 << 30}); err != nil || n.Name != "roomy" {
			t.Fatalf("a failover goes to %v, %v", n, err)
		}
	}
	if _, err := s.place(need{disk: 9 << 30}); err != nil {
		t.Errorf("an actor that does not run should try a worker all the same: %v", err)
	}
	if n, err := s.place(need{disk: 5 << 30, not: s.nodes["roomy"]}); err == nil {
		t.Errorf("a move goes to %s", n.Name)
	}
	if s.misfit(s.nodes["full"], need{fresh: true}) == "" || s.misfit(s.nodes["tight"], need{fresh: true}) != "" {
		t.Error("a new actor needs some room, and no more")
	}
}
