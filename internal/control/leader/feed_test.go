package leader

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/index"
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

// A countingIndex takes 10 ms for each commit.
type countingIndex struct {
	Index
	commits chan int
}

func (x countingIndex) Commit(_ context.Context, writes []index.Write) error {
	time.Sleep(10 * time.Millisecond)
	x.commits <- max(len(writes)-1, 0) // One is their count.
	return nil
}

func TestAMassFailoversNotesReachTheIndexAFewAtATimeUnlessTheyAreRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const actors, recorded = 5000, 300
		x := countingIndex{commits: make(chan int, actors)}
		term := &Term{
			ctx: t.Context(), config: Config{Index: x}, start: time.Now(), queued: make(chan struct{}, 1), warm: make(chan struct{}),
			timer: time.NewTimer(0), sched: placement.New(0, placement.Config{}), serial: index.NewSerial(&index.Contents{}),
		}
		n := newNoter(term, 0, nil)
		seeRunning(n, actors, 1)
		seeRunning(n, actors, 2)
		n.Release(n.backlog[:recorded])
		go func() { _ = term.write() }()
		if err := term.Sync(t.Context()); err != nil {
			t.Fatal(err)
		}
		go n.sendBacklog()
		time.Sleep(time.Second)
		total := <-x.commits
		for len(x.commits) > 0 {
			writes := <-x.commits
			if total += writes; writes > backlogStep {
				t.Errorf("a lease has waited for %d writes", writes)
			}
		}
		if total != actors-recorded {
			t.Errorf("the index has got %d writes, want %d", total, actors-recorded)
		}
	})
}

// BenchmarkANewLeadersNotes is time that the term's lock is held.
func BenchmarkANewLeadersNotes(b *testing.B) {
	for b.Loop() {
		seeRunning(newNoter(&Term{ctx: b.Context()}, 150_000, nil), 150_000, 1)
	}
}
