package feed

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// An object is lost only while its twin is whole, and no write from before then makes it anew.
func TestTheLossOfOneObjectCostsNoRecord(t *testing.T) {
	r, losses := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	var seen []Record
	writeAmongFaults(t, func(shaky *shakyStore, step int) {
		store := shaky.Store
		if step == 0 {
			seen = nil
		}
		l := log{store, "acme"}
		lost := []string{l.tipKey(), l.segmentKey(0)}[r.IntN(2)]
		twin := copyOf(lost)
		if r.IntN(2) == 0 {
			lost, twin = twin, lost
		}
		whole := func(key string) bool { _, err := l.get(t.Context(), key, new(any)); return err == nil }
		if r.IntN(4) > 0 || !whole(lost) || !whole(twin) {
			return
		}
		shaky.late = nil
		before := all(t, store)
		_, err := store.Put(t.Context(), lost, []byte("damaged"), blob.Condition{})
		if losses[lost]++; r.IntN(2) == 0 {
			err = store.Delete(t.Context(), lost)
		}
		for _, now := range [][]Record{before, all(t, store)} {
			if err != nil || len(now) < len(seen) || !slices.EqualFunc(seen, now[:len(seen)], func(a, b Record) bool { return a.Number == b.Number && a.By == b.By }) {
				t.Fatalf("a reader has had %d records, and gets %d others after the loss of %s: %v", len(seen), len(now), lost, err)
			}
			seen = now
		}
	})
	if len(losses) < 4 {
		t.Errorf("only these were lost: %v", losses)
	}
}

// A feed from before version 6 has no copies.
func TestAFeedWithoutCopiesIsReadAndGoesOn(t *testing.T) {
	store := blobtest.NewMemory()
	l := log{store, "acme"}
	for i := range 2 {
		w := writer{log: l, source: &leader{index: new([]*Note)}}
		if _, err := w.write(t.Context(), []*Note{noteOf(i, "a", Update)}, time.Now()); err != nil {
			t.Fatal(err)
		}
		if _, _, err := store.Get(t.Context(), copyOf(l.tipKey())); err != nil {
			t.Fatalf("the tip has no copy: %v", err)
		}
		if err := store.Delete(t.Context(), copyOf(l.tipKey())); err != nil || len(all(t, store)) != i+1 {
			t.Fatalf("without the copy, a reader gets %v: %v", all(t, store), err)
		}
	}
}
