package bench

import (
	"testing"
	"time"
)

func TestAReplyThatIsAskedForAgainCountsFromItsRequest(t *testing.T) {
	died := time.Now()
	at := func(turn, second int) request { return request{turn, died.Add(time.Duration(second) * time.Second)} }
	for want, requests := range map[time.Duration][]request{
		5 * time.Second:  {at(0, -90), at(0, -50), at(1, -20), at(2, 6)}, // It has carried on, unlike at an earlier death.
		23 * time.Second: {at(0, -50), at(1, -20), at(1, 2), at(2, 6)},
		26 * time.Second: {at(1, -50), at(1, -20), at(1, 6)},
		34 * time.Second: {at(0, -31), at(1, -1), at(0, 2), at(1, 6)}, // The cut was in the reply before.
	} {
		v := victim{age: 2 * time.Second, back: 3 * time.Second, repetition: (&talk{requests: requests}).repeatedSince(died)}
		if got := v.lost(died); got != want {
			t.Errorf("%v were lost, want %v", got, want)
		}
	}
}
