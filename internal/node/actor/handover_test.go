package actor

import "testing"

func TestAMoveCountsOnlyWhatWasStoredAfterOneOfItsRoundsAsUnsent(t *testing.T) {
	if got := (unsentMark{}).since(900); got != 0 {
		t.Errorf("before the first round it counts %d", got)
	}
	if got := (unsentMark{true, 900}).since(1000); got != 100 {
		t.Errorf("after a round it counts %d", got)
	}
}
