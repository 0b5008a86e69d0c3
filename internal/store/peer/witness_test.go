package peer

import (
	"io"
	"testing"

	"github.com/stet-run/stet/internal/store/roster"
)

func TestWitnessKnowsAnOldDisk(t *testing.T) {
	w := NewWitness(nil)
	for _, step := range []struct {
		story string
		began uint64
		now   Sighting
		sound bool
	}{
		{"first sight", 0, Sighting{1, 9}, true},
		{"a call of the same run, overtaken", 0, Sighting{1, 7}, true},
		{"a copy from the middle of that run", 8, Sighting{2, 8}, false},
		{"the same copy, having written since", 8, Sighting{2, 30}, false},
		{"the real disk", 9, Sighting{3, 9}, true},
		{"which goes on", 9, Sighting{3, 12}, true},
		{"a copy from before that run", 9, Sighting{4, 9}, false},
	} {
		if w.Vouch(1, step.began, step.now) != step.sound {
			t.Errorf("%s: want sound = %v", step.story, step.sound)
		}
		if saved := w.Changes(); saved != nil {
			w = NewWitness(saved)
		}
	}
}

func TestASightingIsRememberedOnlyOnceItIsSaved(t *testing.T) {
	w := NewWitness(map[roster.NodeID]Sighting{1: {Run: 1, Stamp: 5}})
	for i, failure := range []error{io.ErrShortWrite, nil} {
		w.Vouch(1, 5, Sighting{Run: 2, Stamp: uint64(6 + i)})
		if !w.remembers(1, 4) || w.remembers(1, 5) {
			t.Fatal("it does not remember just what was saved")
		}
		err := w.Save(func(map[roster.NodeID]Sighting) error { return failure })
		if w.remembers(1, 5) != (err == nil) {
			t.Fatalf("after %v it remembers: %v", err, err != nil)
		}
	}
}
