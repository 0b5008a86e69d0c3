package placement

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

func TestAStandbyThatIsGoneHasNoClaimToAFullWorker(t *testing.T) {
	owner := lease.Owner{Node: "full", Lease: "lease"}
	s := New(0, Config{Index: Index{Nodes: []NodeRecord{{Name: owner.Node}}, Leases: []lease.Owner{owner}, Actors: []Record{{ID: "a", Phase: Running}}}})
	for i, standbys := range [][]Instance{{{ID: "a", Epoch: 1}}, {{ID: "a", Epoch: 1}}, nil} {
		report := &Report{Lease: owner.Lease, Version: uint64(i + 1), Standbys: standbys}
		s.Renew(time.Millisecond, Renewal{Owner: owner, Report: report, Capacity: Capacity{Memory: 1 << 40}})
		if takes := s.failovers.successor(s.actors["a"]) != nil; takes != (standbys != nil) {
			t.Errorf("with the copies %v, a failover goes there: %t", standbys, takes)
		}
	}
}
