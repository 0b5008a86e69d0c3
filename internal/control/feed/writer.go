package feed

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A swap takes up to maxBatch notes, whose actors are read maxReads at a time.
const maxBatch, maxReads = 1024, 64

// A Source is the leader whose notes are recorded.
type Source interface {
	// Sync returns once the index has all notes and releases so far, and this controller is known to have led after the call.
	Sync(ctx context.Context) error
	// Release takes a tenant's oldest notes, of which there is at least one, out of the index.
	Release(notes []*Note)
	// Measure reads an actor's head and, if live is set, asks its worker.
	Measure(ctx context.Context, actor string, live bool) (Reading, error)
	// Review is given the last events of actors. It notes those that are gone and, if use is set, the use of the others.
	Review(last []Event, use bool)
	// Recovery names the store's last recovery. It is empty if there has been none, or if a leader might drop the feed's leaps.
	Recovery(ctx context.Context) (string, error)
	// Standing describes a tenant's feed, and Begin notes that it has records.
	Standing(tenant string) Standing
	Begin(tenant string)
	// Yield waits while the store has more urgent work, but not for ever.
	Yield(ctx context.Context)
}

// A Standing is what a leader knows of a feed apart from the store.
type Standing struct {
	// Era changes whenever notes may have been lost, or never made. It is empty if that has not happened.
	Era string
	// Begun says that the feed has had records.
	Begun bool
}

// A writer appends to one tenant's feed. It is for one goroutine at a time.
type writer struct {
	log    log
	source Source
	// last has the last record of each actor that exists, among the first so many that have been applied.
	last    map[string]Record
	applied uint64
}

func (w *writer) apply(records []Record) {
	for _, r := range records {
		if w.last[r.Actor], w.applied = r, r.Number; r.Kind == Removed {
			delete(w.last, r.Actor)
		}
	}
}

// catchUp reads the tip, and the records that the writer has yet to see.
func (w *writer) catchUp(ctx context.Context) (tip, error) {
	t, err := w.log.settle(ctx, w.applied)
	if err != nil {
		return t, err
	}
	if w.last == nil || w.applied < t.Settled || w.applied > t.end() {
		w.last, w.applied = map[string]Record{}, t.Settled
	}
	for w.applied < t.end() {
		records, err := w.log.page(ctx, t, w.applied)
		if packstore.Lost(err) { // Later records must not wait for what will not come back.
			slog.Error("the store has lost part of a feed", "tenant", w.log.tenant, "error", err)
			w.applied += segment - w.applied%segment
		} else if err != nil {
			return t, err
		}
		w.apply(records)
	}
	return t, nil
}

// write records some of the notes, from the first, and returns how many are done with. After an error it must be given the same ones first.
func (w *writer) write(ctx context.Context, notes []*Note, now time.Time) (int, error) {
	standing := w.source.Standing(w.log.tenant)
	defer func() {
		if w.applied > 0 && !standing.Begun {
			w.source.Begin(w.log.tenant)
		}
	}()
	t, err := w.catchUp(ctx)
	if err != nil || len(notes) == 0 {
		return 0, err
	}
	notes = notes[:min(len(notes), maxBatch)]
	if landed := slices.IndexFunc(notes, func(n *Note) bool { return !slices.Contains(t.Taken, n.Key) }); landed != 0 {
		if landed > 0 {
			notes = notes[:landed]
		}
		return w.release(notes), nil
	}
	left := map[string][]Sample{}
	drafts := w.draft(notes, nil, left)
	if len(drafts) == 0 {
		return w.release(notes), nil
	}
	readings, err := w.measure(ctx, drafts, left)
	if err != nil {
		return 0, err
	}
	vanished := standing.Begun && t.end() == 0
	recovery, err := w.source.Recovery(ctx)
	if err != nil {
		return 0, err
	}
	recovered := t.precedes(recovery)
	if recovered || vanished {
		t.Recovery = recovery
		t.leap(now)
	}
	// This comes after the tip was read, so a leader that has been replaced either fails here or loses the swap.
	// It also makes sure that the index has let go of the last swap's notes, which the tip is about to forget.
	if err := w.source.Sync(ctx); err != nil {
		return 0, err
	}
	records := w.draft(notes, readings, left)
	records[0].AfterGap, t.Era = vanished || t.end() > 0 && (recovered || standing.Era != t.Era), standing.Era
	if len(t.Recent) >= segment { // This visits every actor, and so is done once for each segment.
		t.Settled = t.end()
		for _, r := range w.last {
			t.Settled = min(t.Settled, r.Number-1)
		}
		if err := w.log.trim(ctx, &t, now); err != nil {
			return 0, err
		}
	}
	t.Taken = nil
	for _, n := range notes {
		t.Taken = append(t.Taken, n.Key)
	}
	if err := w.log.append(ctx, t, records); err != nil {
		return 0, err
	}
	w.apply(records)
	return w.release(notes), nil
}

// draft returns the records that the notes make. Left has the samples of each worker on which an instance has ended, and gets a key for any that it lacks.
func (w *writer) draft(notes []*Note, readings map[string]Reading, left map[string][]Sample) (records []Record) {
	changed := map[string]Record{}
	for _, n := range notes {
		last, ok := changed[n.Actor]
		if !ok {
			last = w.last[n.Actor]
		}
		r, isNews := follow(last, *n)
		if !isNews {
			continue
		}
		r.Number, r.AfterGap = w.applied+uint64(len(records))+1, false
		if last.Node != "" && (r.State != Running || r.Entered != last.Entered) {
			samples, known := left[last.Node]
			if r.countEnded(last.Entered, samples); !known {
				left[last.Node] = nil
			}
		}
		r.measure(readings[n.Actor], n.Meter)
		if records, changed[n.Actor] = append(records, r), r; r.Kind == Removed {
			changed[n.Actor] = Record{}
		}
	}
	return records
}

func (w *writer) measure(ctx context.Context, drafts []Record, left map[string][]Sample) (map[string]Reading, error) {
	live := map[string]bool{}
	for _, r := range drafts {
		live[r.Actor] = live[r.Actor] || r.State == Running && r.Kind != Running
	}
	var mu sync.Mutex
	readings := map[string]Reading{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReads)
	for _, node := range slices.Collect(maps.Keys(left)) {
		group.Go(func() error {
			samples, err := readMeters(ctx, w.log.store, node)
			mu.Lock()
			defer mu.Unlock()
			left[node] = samples
			return err
		})
	}
	for id, live := range live {
		group.Go(func() error {
			r, err := w.source.Measure(ctx, id, live)
			mu.Lock()
			defer mu.Unlock()
			readings[id] = r
			return err
		})
	}
	return readings, group.Wait()
}

func (w *writer) release(notes []*Note) int {
	w.source.Release(notes)
	return len(notes)
}

// review asks for notes of the actors that are due, or with a period of 0 only of those that are gone.
func (w *writer) review(now time.Time, period time.Duration) {
	var due []Event
	for _, r := range w.last {
		if r.isDue(now, period) {
			due = append(due, r.Event)
		}
	}
	for some := range slices.Chunk(due, maxBatch) {
		w.source.Review(some, period > 0)
	}
}
