package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
)

func TestALossIsNotTimedByTwoClocks(t *testing.T) {
	cut := time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)
	for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
		said := describeLoss("a", snapshot.Loss{Epoch: 1, Node: "w1", Generation: 1, CutAt: cut, At: cut.Add(time.Minute + skew)})
		if !strings.HasSuffix(said, "generation 1, which undoes all that it did after 2026-01-02T03:04:05Z") {
			t.Error(said)
		}
	}
}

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
		start := callStart{earliest: began.Add(-c.span), latest: began, arrived: began.Add(c.waited), timed: true, reconnect: func() { reconnected = true }}
		if err := start.narrow(); (err != nil) != c.repeated || reconnected != c.repeated {
			t.Errorf("%s got %v, and the end of its connection is %v", c.name, err, reconnected)
		}
	}
}
