package version

import "testing"

func TestEveryEarlierStampIsReadAndNoLaterOne(t *testing.T) {
	for k := range kinds {
		for v := Version(1); v <= Current; v++ {
			if err := k.Check(stamps[v][k]); err != nil || stamps[v][k] < stamps[v-1][k] {
				t.Errorf("kind %d at version %d has the stamp %d: %v", k, v, stamps[v][k], err)
			}
		}
		if k.Check(0) == nil || k.Check(k.Stamp(Current)+1) == nil {
			t.Errorf("kind %d is read with any stamp", k)
		}
	}
}
