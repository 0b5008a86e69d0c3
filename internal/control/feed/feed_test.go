package feed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A leader has an index, which hears of releases only at a sync.
type leader struct {
	index    *[]*Note
	released []*Note
	deposed  bool
	recovery string
	standing Standing
	review   func([]Event, bool)
}

func (l *leader) Sync(context.Context) error {
	if l.deposed {
		return errors.New("deposed")
	}
	*l.index = slices.DeleteFunc(*l.index, func(n *Note) bool { return slices.Contains(l.released, n) })
	l.released = nil
	return nil
}

func (l *leader) Release(notes []*Note)                                { l.released = append(l.released, notes...) }
func (l *leader) Review(last []Event, use bool)                        { l.review(last, use) }
func (*leader) Measure(context.Context, string, bool) (Reading, error) { return Reading{}, nil }
func (l *leader) Recovery(context.Context) (string, error)             { return l.recovery, nil }
func (l *leader) Standing(string) Standing                             { return l.standing }
func (l *leader) Begin(string)                                         { l.standing.Begun = true }
func (*leader) Yield(context.Context)                                  {}

// A shakyStore loses writes and their answers, and lets some land late.
type shakyStore struct {
	blob.Store
	rand   *rand.Rand
	late   []func()
	giveUp func()
}

func (s *shakyStore) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	land := func() { _, _ = s.Store.Put(context.Background(), key, data, cond) }
	switch s.rand.IntN(6) {
	case 0:
		land()
	case 1:
		s.late = append(s.late, land)
	default:
		return s.Store.Put(ctx, key, data, cond)
	}
	s.giveUp()
	return "", ctx.Err()
}

func all(t *testing.T, store blob.Store) (records []Record) {
	t.Helper()
	for after := uint64(0); ; after = records[len(records)-1].Number {
		page, err := Read(t.Context(), store, "acme", after, new(leader).Recovery)
		if err != nil {
			t.Fatal(err)
		} else if len(page) == 0 {
			return records
		}
		records = append(records, page...)
	}
}

func noteOf(i int, actor string, kind Kind) *Note {
	return &Note{Key: fmt.Sprint(i), Event: Event{Time: time.Now(), Kind: kind, Actor: actor, Name: "acme/" + actor, By: fmt.Sprint(i)}}
}

func TestNoRecordIsLostOrDoubledByFailedWritesAndNewLeaders(t *testing.T) {
	writeAmongFaults(t, func(*shakyStore, int) {})
}

// writeAmongFaults calls between before each step.
func writeAmongFaults(t *testing.T, between func(store *shakyStore, step int)) {
	type term struct {
		writer
		*leader
		notes []*Note
	}
	for seed := range uint64(12) {
		r, memory, index, made := rand.New(rand.NewPCG(seed, 0)), blobtest.NewMemory(), new([]*Note), 0
		store := &shakyStore{Store: memory, rand: r}
		elect := func() *term {
			l := &leader{index: index}
			return &term{writer{log: log{store, "acme"}, source: l}, l, slices.Clone(*index)}
		}
		write := func(by *term) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			store.giveUp = cancel
			done, _ := by.write(ctx, by.notes, time.Now())
			by.notes = by.notes[done:]
		}
		old, now := elect(), elect()
		for step := range 250 {
			between(store, step)
			switch r.IntN(8) {
			case 0:
				old, now = now, elect()
				old.deposed = true
			case 1:
				write(old)
			case 2:
				if n := len(store.late); n > 0 {
					store.late[n-1-r.IntN(min(n, 3))]()
				}
			case 3, 4:
				for range r.IntN(20) {
					made++
					n := noteOf(made, fmt.Sprint(made%7), Update)
					*index, now.notes = append(*index, n), append(now.notes, n)
				}
			default:
				write(now)
			}
		}
		for len(now.notes) > 0 {
			write(now)
		}
		records := all(t, memory)
		for i, r := range records {
			if r.Number != uint64(i+1) || r.By != fmt.Sprint(i+1) {
				t.Fatalf("seed %d: record %d has the number %d, and is of note %s", seed, i+1, r.Number, r.By)
			}
		}
		if len(records) != made {
			t.Fatalf("seed %d: %d notes have made %d records", seed, made, len(records))
		}
	}
}

func TestOldRecordsAreDeletedAndTheirCursorsRefused(t *testing.T) {
	store, now := blobtest.NewMemory(), time.Now()
	w := writer{log: log{store, "acme"}, source: &leader{index: new([]*Note)}}
	for week := range 20 {
		now = now.Add(7 * 24 * time.Hour)
		notes := make([]*Note, segment)
		for i := range notes {
			notes[i] = noteOf(week*segment+i, "a", Update)
			notes[i].Time = now
		}
		if _, err := w.write(t.Context(), notes, now); err != nil {
			t.Fatal(err)
		}
	}
	objects := 0
	for _, err := range store.List(t.Context(), Prefix) {
		if objects++; err != nil {
			t.Fatal(err)
		}
	}
	if kept := len(all(t, store)); kept != 5*segment || objects > 2*7 { // Each has a copy.
		t.Errorf("%d records are kept, in %d objects", kept, objects)
	}
	for _, after := range []uint64{1, 20*segment + 1} {
		if _, err := Read(t.Context(), store, "acme", after, new(leader).Recovery); !errors.Is(err, ErrCursor) {
			t.Errorf("after %d: %v", after, err)
		}
	}
}

func TestUseThatAFailoverTakesFromTheHeadStaysCounted(t *testing.T) {
	var r Record
	for _, step := range []struct{ at, epoch, earlier, own, want int64 }{
		{1, 1, 0, 50, 50},
		{1, 1, 0, 20, 50}, // The last commit is older.
		{2, 2, 20, 5, 55}, // The successor counts on from that.
		{2, 1, 0, 90, 55}, // A stale reading.
		{2, 3, 30, 7, 60}, // A move has come after the event.
		{3, 3, 30, 7, 67}, // The next record has the rest.
		{4, 4, 0, 10, 77}, // A worker of the release before has dropped the meter.
	} {
		r.Epoch = uint64(step.at)
		r.count(heads.Meter{Epoch: uint64(step.epoch), Earlier: heads.Use{CPUMillis: step.earlier}, Own: heads.Use{CPUMillis: step.own}})
		if r.Use.CPUMillis != step.want {
			t.Fatalf("after %+v the use is %d", step, r.Use.CPUMillis)
		}
	}
}

func TestActorsGetRecordsOfTheirUseUntilTheyAreRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, source, serial := blobtest.NewMemory(), &leader{index: new([]*Note)}, 10
		k := NewKeeper(t.Context(), store, source)
		source.review = func(last []Event, use bool) {
			for _, e := range last {
				if serial++; use {
					k.Add(*noteOf(serial, e.Actor, Usage))
				}
			}
		}
		for i, state := range []Kind{Running, Suspended, Removed} {
			k.Add(*noteOf(i, string(state), state))
		}
		time.Sleep(135 * time.Minute)
		counts := map[Kind]int{}
		for _, r := range all(t, store)[3:] {
			counts[r.State]++
		}
		if counts[Running] != 8 || counts[Suspended] != 2 || len(counts) != 2 {
			t.Errorf("the records of use are %v", counts)
		}
	})
}

// BenchmarkAZonesFailover records 50,000 new instances of a tenant with 150,000 actors.
func BenchmarkAZonesFailover(b *testing.B) {
	w, serial := writer{log: log{blobtest.NewMemory(), "acme"}, source: &leader{index: new([]*Note)}}, 0
	record := func(actors int) {
		notes := make([]*Note, actors)
		for i := range notes {
			serial++
			notes[i] = noteOf(serial, fmt.Sprintf("%016x", uint64(i)*0x9e3779b97f4a7c15), Running)
		}
		for len(notes) > 0 {
			done, err := w.write(b.Context(), notes, time.Now())
			if notes = notes[done:]; err != nil {
				b.Fatal(err)
			}
		}
	}
	for record(150_000); b.Loop(); {
		record(50_000)
	}
}

func TestADrainThatANewLeaderNotesAgainHasOneRecord(t *testing.T) {
	store := blobtest.NewMemory()
	for i, call := range []string{"first", "first", "second", "", ""} {
		w, n := writer{log: log{store, "acme"}, source: &leader{index: new([]*Note)}}, noteOf(i, "a", Drain)
		n.Call = call
		if _, err := w.write(t.Context(), []*Note{n}, time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	if records := all(t, store); len(records) != 4 || records[1].By != "2" {
		t.Errorf("the records are %+v", records)
	}
}
