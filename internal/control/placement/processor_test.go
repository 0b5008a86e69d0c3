package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/lease"
)

const olderCPU, newerCPU = "avx2", "avx2 avx512"

// mixedFleet has two half-full workers with the older processor, and many empty ones with the newer.
func mixedFleet() *Scheduler {
	var index Index
	for i := range 400 {
		name := fmt.Sprint("w", i)
		index.Nodes, index.Leases = append(index.Nodes, NodeRecord{Name: name, Address: name}), append(index.Leases, lease.Owner{Node: name, Lease: "lease"})
	}
	s := New(0, Config{Index: index, Processor: func(features string) string { return features }, Missing: func(needs, have string) []string {
		return slices.DeleteFunc(strings.Fields(needs), func(f string) bool { return slices.Contains(strings.Fields(have), f) })
	}})
	for i, owner := range index.Leases {
		r := Renewal{Owner: owner, Address: owner.Node, Features: newerCPU, Report: &Report{Lease: "lease", Version: 1}, Capacity: Capacity{Memory: 1 << 40, MemoryFree: 1 << 40}}
		if i < 2 {
			r.Features, r.Capacity.MemoryFree = olderCPU, 1<<39
		}
		s.Renew(time.Millisecond, r)
		s.nodes[owner.Node].memory = r.Capacity.Memory - r.Capacity.MemoryFree
	}
	s.Create(Record{ID: "a", Spec: spec.Actor{Name: "a", Sooner: true}})
	return s
}

func TestAnActorLeavesItsKindOfProcessorOnlyForWantOfRoom(t *testing.T) {
	for name, c := range map[string]struct {
		change func(peer *node)
		want   string
	}{
		"room":         {func(*node) {}, olderCPU},
		"crowded":      {func(n *node) { n.MemoryFree = n.Memory / 10 }, newerCPU},
		"busy":         {func(n *node) { n.CPUs, n.cpu = 8, 7 }, newerCPU},
		"cordoned":     {func(n *node) { n.Cordoned = true }, newerCPU},
		"next in line": {func(n *node) { n.Next = true }, newerCPU},
	} {
		s := mixedFleet()
		a := s.actors["a"]
		s.locate(a, s.nodes["w0"].current)
		c.change(s.nodes["w1"])
		if n, err := s.place(a.need()); err != nil || n.Processor != c.want {
			t.Errorf("%s: placed on %+v, error %v; want %q", name, n, err, c.want)
		}
	}
}

func TestAFollowerHasTheSameProcessor(t *testing.T) {
	s := mixedFleet()
	if n := s.failovers.follower(s.actors["a"], s.nodes["w0"]); n.Name != "w1" {
		t.Errorf("the follower is %s", n.Name)
	}
}

func TestARunningActorNeedsOnlyWhatItsWorkerReports(t *testing.T) {
	s := mixedFleet()
	for i, needs := range []string{olderCPU, newerCPU, olderCPU, ""} {
		s.report(s.nodes["w2"].current, &Report{Version: uint64(2 + i), Instances: []Instance{{ID: "a", Epoch: 1, Needs: needs}}}, false)
		if _, err := s.placeOn("w0", s.actors["a"].need()); (err == nil) != (needs == olderCPU) {
			t.Errorf("with the needs %q, a move to the older processor gives %v", needs, err)
		}
	}
}

func TestOnlyADrainOrAFullWorkerTakesAnActorToARicherProcessor(t *testing.T) {
	for free, want := range map[int64]string{10: olderCPU, 5: newerCPU} {
		s := mixedFleet()
		a, from, peer := s.actors["a"], s.nodes["w0"], s.nodes["w1"]
		from.MemoryFree, peer.MemoryFree = 0, peer.Memory*free/100
		a.head = &Head{Needs: olderCPU}
		if n, err := s.place(a.need()); err != nil || n.Processor != want {
			t.Errorf("with %d%% free, a failover goes to %q: %v", free, n.Processor, err)
		}
		s.locate(a, from.current)
		a.Phase, from.strain = Running, shortOfMemory
		if _, n := s.findRelief(from); n == nil || n.Processor != want {
			t.Errorf("with %d%% free, a relief does not go to %q", free, want)
		}
	}
}
