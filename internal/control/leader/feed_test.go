package leader

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/loopback"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/placement"
)

const tenants = 7

func seeRunning(n *noter, actors int, epoch uint64) {
	for i := range actors {
		id := fmt.Sprintf("%020x", uint64(i)*0x9e3779b97f4a7c15)
		record := placement.Record{ID: id, Spec: spec.Actor{Name: fmt.Sprint("t", i%tenants, "/a", i)}, Phase: placement.Running}
		n.observeLocked(placement.View{Record: record, State: placement.StateRunning, Node: fmt.Sprint("w", i%1333), Address: "worker", Epoch: epoch})
	}
}

// A leading is a candidate that hands out its writer.
type leading struct {
	writers chan *index.Writer
}

func (leading) Follow(string, string) {}

func (l leading) Lead(ctx context.Context, w *index.Writer) error {
	l.writers <- w
	<-ctx.Done()
	return nil
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openIndex returns the writer of a new embedded etcd.
func openIndex(t testing.TB) *index.Writer {
	subnet, reservation, err := loopback.Reserve()
	check(t, err)
	t.Cleanup(func() { reservation.Close() })
	_, test := t.(*testing.T)
	db := index.New(index.Config{
		Name: "c", Dir: t.TempDir(), Advertise: subnet + "1:7100", Peers: map[string]string{"c": subnet + "1:7101"},
		Identity: pkitest.Issuer(t)(pki.Controller, "c"), Etcd: index.Etcd{Unsynced: test},
	})
	var group errgroup.Group
	stop, err := db.Open(t.Context(), &group)
	check(t, err)
	t.Cleanup(func() { _ = group.Wait(); stop() })
	l := leading{make(chan *index.Writer, 16)}
	group.Go(func() error { return db.Campaign(t.Context(), l) })
	return <-l.writers
}

// nextNoter returns that of a new term, whose keeper records nothing.
func nextNoter(t testing.TB, w *index.Writer) *noter {
	x, err := w.Load(t.Context())
	check(t, err)
	ended, end := context.WithCancel(t.Context())
	end()
	term := &Term{ctx: ended, indexVersion: version.Current, sched: placement.New(0, placement.Config{}), timer: time.NewTimer(0), warm: make(chan struct{}), start: time.Now()}
	return newNoter(term, x)
}

// commit returns the number of writes.
func commit(t testing.TB, w *index.Writer, n *noter) int {
	entries := n.t.next.entries
	n.t.next = batch{}
	check(t, w.Commit(t.Context(), entries))
	return len(entries)
}

// A drain takes effect with the next batch of writes, after which the leader may die.
func TestALargeDrainsNotesReachTheIndexWithItsCordon(t *testing.T) {
	const actors = 4500
	w := openIndex(t)
	n := nextNoter(t, w)
	for i := range actors {
		n.keepLocked(feed.Note{Event: feed.Event{Kind: feed.Drain, Actor: fmt.Sprint(i), Name: "a"}})
	}
	if writes, kept := commit(t, w, n), len(nextNoter(t, w).bundles); kept != actors || writes > 10 {
		t.Errorf("after %d writes the next leader has %d of %d notes", writes, kept, actors)
	}
}

func TestAMassFailoversNotesReachTheIndexAtOnceAndInFewWrites(t *testing.T) {
	const actors = 20_000
	w := openIndex(t)
	n := nextNoter(t, w)
	if seeRunning(n, actors, 1); len(n.t.next.entries) > 0 {
		t.Errorf("a new leader has %d writes to make", len(n.t.next.entries))
	}
	seeRunning(n, actors, 2) // The states that it has found have now passed, and may have no record either.
	if writes, kept := commit(t, w, n), len(nextNoter(t, w).bundles); kept != 2*actors || writes > 100 {
		t.Errorf("after %d writes the next leader has %d of %d notes", writes, kept, 2*actors)
	}
}

func TestANewLeaderGetsExactlyTheNotesThatAreNotReleased(t *testing.T) {
	w, r := openIndex(t), rand.New(rand.NewPCG(1, 0))
	n := nextNoter(t, w)
	var waiting [tenants][]*feed.Note
	release := func(tenant, count int) {
		if count > 0 {
			n.Release(waiting[tenant][:count])
			waiting[tenant] = waiting[tenant][count:]
		}
	}
	for step := range 2000 {
		switch tenant := r.IntN(tenants); r.IntN(10) {
		case 0:
			commit(t, w, n)
			n = nextNoter(t, w)
			var want []string
			for _, note := range slices.Concat(waiting[:]...) {
				want = append(want, note.Key)
			}
			if slices.Sort(want); !slices.Equal(slices.Sorted(maps.Keys(n.bundles)), want) {
				t.Fatalf("at step %d it has %v, want %v", step, n.bundles, want)
			}
		case 1, 2, 3, 4:
			release(tenant, r.IntN(len(waiting[tenant])+1))
		default:
			n.keepLocked(feed.Note{Event: feed.Event{Kind: []feed.Kind{feed.Move, feed.Running}[r.IntN(2)], Name: fmt.Sprint("t", tenant, "/a")}})
			added := *n.t.next.bundle.notes
			waiting[tenant] = append(waiting[tenant], &added[len(added)-1])
		}
	}
	for tenant, notes := range waiting {
		release(tenant, len(notes))
	}
	commit(t, w, n)
	x, err := w.Load(t.Context())
	if check(t, err); len(x.Notes) > 0 {
		t.Errorf("the index is left with %v", x.Notes)
	}
}

// BenchmarkIndexingAZonesNotes is the longest that a lease can wait for them.
func BenchmarkIndexingAZonesNotes(b *testing.B) {
	w := openIndex(b)
	n := nextNoter(b, w)
	seeRunning(n, 50_000, 1)
	seeRunning(n, 50_000, 2)
	commit(b, w, n)
	for epoch := uint64(3); b.Loop(); epoch++ {
		b.StopTimer()
		seeRunning(n, 50_000, epoch)
		b.StartTimer()
		commit(b, w, n)
	}
}

// BenchmarkANewLeadersNotes is time that the term's lock is held.
func BenchmarkANewLeadersNotes(b *testing.B) {
	for b.Loop() {
		seeRunning(newNoter(&Term{ctx: b.Context()}, &index.Contents{Index: placement.Index{Actors: make([]placement.Record, 150_000)}}), 150_000, 1)
	}
}
