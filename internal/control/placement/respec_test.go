package placement

import (
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/lease"
)

func TestNoUpdateOutrunsAWorker(t *testing.T) {
	owners := []lease.Owner{{Node: "old", Lease: "1"}, {Node: "new", Lease: "2"}}
	var records []Record
	for _, id := range []string{"old", "new"} {
		records = append(records, Record{ID: id, Spec: spec.Actor{Name: id}, Phase: Running})
	}
	s := New(0, Config{Index: Index{Leases: owners, Actors: records}})
	for i, o := range owners {
		s.Renew(0, Renewal{
			Owner: o, Address: o.Node, Capacity: Capacity{Memory: 1 << 40, MemoryFree: 1 << 40, Level: 2 + i},
			Report: &Report{Lease: o.Lease, Version: 1, Instances: []Instance{{ID: o.Node, Epoch: 1}}},
		})
	}
	s.Ready(0)
	for _, to := range []spec.Actor{{Lifetime: time.Hour}, {Shared: true}, {Ports: []int{80}}} {
		if err := s.BeginUpdate(0, "old", "u", spec.Actor{}, to); err == nil || !strings.Contains(err.Error(), "too old") {
			t.Errorf("%+v on the old worker: %v", to, err)
		}
	}

	if err := s.BeginUpdate(0, "new", "u", spec.Actor{}, spec.Actor{Shared: true}); err != nil {
		t.Fatal(err)
	}
	move := s.Move("new", "old")
	s.Ready(0)
	if _, err := move.Result(); err == nil {
		t.Error("it moves to the old worker while its head is changed")
	}

	s.Respec("new", spec.Actor{})
	s.Move("new", "old")
	s.Ready(0)
	if s.BeginUpdate(0, "new", "u", spec.Actor{}, spec.Actor{Shared: true}) == nil {
		t.Error("its head is changed while it moves to the old worker")
	}
}
