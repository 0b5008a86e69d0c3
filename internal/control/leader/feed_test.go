package leader

import (
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
)

func seeRunning(n *noter, actors int, epoch uint64) {
	for i := range actors {
		record := placement.Record{ID: fmt.Sprint(i), Spec: spec.Actor{Name: "a"}, Phase: placement.Running}
		n.observeLocked(placement.View{Record: record, State: placement.StateRunning, Address: "worker", Epoch: epoch})
	}
}

func TestNeitherANewLeaderNorAMassFailoverFillsTheIndexWithNotes(t *testing.T) {
	term := &Term{ctx: t.Context()}
	n := newNoter(term, 0, nil)
	for epoch, want := range []int{0, maxIndexed} {
		if seeRunning(n, 50_000, uint64(epoch+1)); len(term.next.entries) != want {
			t.Errorf("after epoch %d the index has %d writes to make, want %d", epoch+1, len(term.next.entries), want)
		}
	}
}

// BenchmarkANewLeadersNotes is time that the term's lock is held.
func BenchmarkANewLeadersNotes(b *testing.B) {
	for b.Loop() {
		seeRunning(newNoter(&Term{ctx: b.Context()}, 150_000, nil), 150_000, 1)
	}
}
