package request

import (
	"testing"
	"time"
)

func TestACallInDoubtIsRepeatedHoweverLongTheLeaderHasHeldIt(t *testing.T) {
	began := time.Now().Add(-time.Minute)
	for _, c := range []struct {
		name         string
		waited, span time.Duration
		repeated     bool
	}{
		{"an early request", time.Second, time.Second, true},
		{"a late one on a new connection", time.Minute, time.Second, false},
		{"a late one on an old connection", time.Minute, time.Minute, true},
	} {
		reconnected := false
		start := Start{Earliest: began.Add(-c.span), Latest: began, Arrived: began.Add(c.waited), Timed: true, Reconnect: func() { reconnected = true }}
		if err := start.Narrow(); (err != nil) != c.repeated || reconnected != c.repeated {
			t.Errorf("%s got %v, and the end of its connection is %v", c.name, err, reconnected)
		}
	}
}
