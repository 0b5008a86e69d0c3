package placement

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/lease"
)

// A slotFleet creates actors, and puts them where they are placed.
type slotFleet struct {
	*Scheduler
	t      *testing.T
	random *rand.Rand
}

func newSlotFleet(t *testing.T, workers int) slotFleet {
	var index Index
	for i := range workers {
		name := fmt.Sprint("w", i)
		index.Nodes, index.Leases = append(index.Nodes, NodeRecord{Name: name}), append(index.Leases, lease.Owner{Node: name, Lease: "lease"})
	}
	s := New(0, Config{Index: index})
	for _, owner := range index.Leases {
		s.Renew(time.Millisecond, Renewal{Owner: owner, Report: &Report{Lease: "lease", Version: 1}, Capacity: Capacity{Memory: 1 << 40, MemoryFree: 1 << 40}})
	}
	return slotFleet{s, t, rand.New(rand.NewPCG(1, 2))}
}

func (f slotFleet) create(parent string) *actor {
	id := f.NewID(func() string { return fmt.Sprintf("%x", f.random.Uint64()) })
	f.Create(Record{ID: id, Spec: spec.Actor{Name: id}, Inherited: f.Inheritance(parent)})
	f.move(f.actors[id])
	return f.actors[id]
}

func (f slotFleet) move(a *actor) {
	n, err := f.place(a.need())
	if err != nil {
		f.t.Fatal(err)
	}
	f.locate(a, n.current)
}

func TestNoWorkerGetsTwoActorsOfOneSlot(t *testing.T) {
	for _, size := range []struct{ workers, actors int }{{2, spec.Slots}, {100, 7500}} {
		f := newSlotFleet(t, size.workers)
		var all []*actor
		for range size.actors {
			all = append(all, f.create(""))
		}
		for _, a := range all {
			f.move(a)
			for other := range a.at.running {
				if other != a && spec.Slot(other.ID) == spec.Slot(a.ID) {
					t.Fatalf("of %d workers, %s has two actors of slot %d", size.workers, a.at.node.Name, spec.Slot(a.ID))
				}
			}
		}
	}
}

func TestForksGoWhereTheyCanKeepTheirParentsNumbers(t *testing.T) {
	f := newSlotFleet(t, 8)
	a := f.create("")
	used := map[*node]bool{a.at.node: true}
	for i := range 7 {
		// The others are the fullest, and yet the best.
		a.at.node.cpu = -1
		fork := f.create(a.ID)
		if used[fork.at.node] = true; i%2 == 0 {
			a = fork
		}
	}
	if len(used) != 8 {
		t.Errorf("a family of 8 is on %d workers", len(used))
	}
	f.create(a.ID) // One more still runs.
}

func TestAMoveByNameIsRefusedWhereTheSlotIsTaken(t *testing.T) {
	f := newSlotFleet(t, 2)
	a, twin := f.create(""), 0
	for spec.Slot(fmt.Sprint(twin)) != spec.Slot(a.ID) {
		twin++
	}
	b := f.find(fmt.Sprint(twin))
	f.move(b)
	if _, err := f.placeOn(b.at.node.Name, a.need()); err == nil || !strings.Contains(err.Error(), "device numbers") {
		t.Errorf("the move gives %v", err)
	}
}
