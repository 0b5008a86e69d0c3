package peer

import "testing"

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
