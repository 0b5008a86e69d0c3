package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

// fleetOf has a worker of 100 GiB and 10 processors for each load in GiB. They are named 0, 1 and so on.
func fleetOf(reserve int, loads ...int64) *Scheduler {
	var index Index
	for i := range loads {
		index.Nodes, index.Leases = append(index.Nodes, NodeRecord{Name: fmt.Sprint(i)}), append(index.Leases, lease.Owner{Node: fmt.Sprint(i), Lease: "lease"})
	}
	s := New(0, Config{Index: index, Reserve: reserve})
	for i, owner := range index.Leases {
		s.Renew(time.Millisecond, Renewal{Owner: owner, Report: &Report{Lease: "lease", Version: 1}, Capacity: Capacity{Memory: 100 << 30, MemoryFree: (100 - loads[i]) << 30, CPUs: 10}})
		s.nodes[owner.Node].memory = loads[i] << 30
	}
	return s
}

func TestTheFleetIsSizedForItsActorsItsReserveAndOneLoss(t *testing.T) {
	for name, c := range map[string]struct {
		fleet  *Scheduler
		change func(*Scheduler)
		want   string
	}{
		"no worker":       {fleet: fleetOf(0), want: "2 []"},
		"idle":            {fleet: fleetOf(0, 0, 0, 0), want: "2 [0]"},
		"the emptiest":    {fleet: fleetOf(0, 50, 10, 60, 20, 30), want: "3 [1 3]"},
		"one loss":        {fleet: fleetOf(0, 70, 70, 70), want: "4 []"},
		"a large reserve": {fleet: fleetOf(35, slices.Repeat([]int64{70}, 9)...), want: "10 []"},
		"a drain":         {fleetOf(0, 60, 60, 60), func(s *Scheduler) { s.nodes["0"].Cordoned = true }, "3 []"},
		"busy":            {fleetOf(0, 1, 1, 1), func(s *Scheduler) { s.nodes["0"].cpu, s.nodes["1"].cpu, s.nodes["2"].cpu = 9, 9, 9 }, "4 []"},
		"zones":           {fleetOf(0, 1, 2, 3, 4), func(s *Scheduler) { s.nodes["0"].Zone = "b" }, "2 [1 2]"},
		"a large worker":  {fleetOf(0, 0, 80, 80, 80), func(s *Scheduler) { s.nodes["0"].Memory, s.nodes["0"].MemoryFree = 1000<<30, 1000<<30 }, "2 [1 2]"},
	} {
		if c.change != nil {
			c.change(c.fleet)
		}
		if got := fmt.Sprint(c.fleet.Wanted(time.Millisecond), c.fleet.Spare(time.Millisecond)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestARefusedStartAsksForAnotherWorker(t *testing.T) {
	s := fleetOf(0, 0, 0, 0)
	for _, n := range s.nodeList {
		n.Disk = 1 << 40 // None of it is free.
	}
	if _, err := s.Room(time.Millisecond, "0"); err == nil || s.Wanted(time.Millisecond) != 2 {
		t.Fatalf("after the refusal of one worker, %d are wanted: %v", s.Wanted(time.Millisecond), err)
	}
	if _, err := s.Room(time.Millisecond, ""); err == nil || s.Wanted(time.Millisecond) != 4 || s.Spare(time.Millisecond) != nil {
		t.Errorf("after the refusal of all, %d are wanted and %v spare: %v", s.Wanted(time.Millisecond), s.Spare(time.Millisecond), err)
	}
}
