package feed

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestAFeedGoesOnAfterBothItsTipsAreLostAndTellsOfTheGap(t *testing.T) {
	for _, c := range []struct {
		batches            int
		deleted, newLeader bool
	}{{1, false, false}, {1, false, true}, {1, true, false}, {3, false, false}, {3, false, true}, {3, true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			store, serial := blobtest.NewMemory(), 0
			w := writer{log: log{store, "acme"}, source: &leader{index: new([]*Note)}}
			write := func(count int) {
				t.Helper()
				notes := make([]*Note, count)
				for i := range notes {
					serial++
					notes[i] = noteOf(serial, "a", Update)
				}
				if done, err := w.write(t.Context(), notes, time.Now()); err != nil || done != count {
					t.Fatalf("%d of %d notes were written: %v", done, count, err)
				}
			}
			write(segment - 1) // The tip is then as long as one can be.
			for range c.batches {
				write(maxBatch)
			}
			for range 2 {
				seen := w.applied
				for _, key := range []string{w.log.tipKey(), copyOf(w.log.tipKey())} {
					_, err := store.Put(t.Context(), key, []byte("damaged"), blob.Condition{})
					if c.deleted {
						err = store.Delete(t.Context(), key)
					}
					if err != nil {
						t.Fatal(err)
					}
				}
				if c.newLeader {
					w = writer{log: w.log, source: w.source}
				}
				write(1)
				_, err := Read(t.Context(), store, "acme", seen-1, new(leader).Recovery)
				if !errors.Is(err, ErrCursor) || w.applied <= seen || !strings.Contains(err.Error(), fmt.Sprintf("up to %d,", w.applied-1)) {
					t.Fatalf("record %d was lost, the next has the number %d, and a reader gets %v", seen, w.applied, err)
				}
				if next, err := Read(t.Context(), store, "acme", w.applied-1, new(leader).Recovery); len(next) != 1 || next[0].By != fmt.Sprint(serial) {
					t.Fatalf("after the gap: %v, %v", next, err)
				}
				if oldest, err := Read(t.Context(), store, "acme", 0, new(leader).Recovery); c.batches > 1 && (len(oldest) == 0 || oldest[0].Number != 1) {
					t.Fatalf("the oldest records are gone: %v", err)
				}
			}
		})
	}
}
