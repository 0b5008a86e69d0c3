package worker

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/node/life"
)

func TestACalmEndsWithAnInstanceOrALease(t *testing.T) {
	a, b := life.Epoch{ID: "a", Epoch: 1}, life.Epoch{ID: "b", Epoch: 1}
	for _, step := range []struct {
		next life.Report
		ends bool
	}{
		{life.Report{Lease: "l", Running: []life.Epoch{a, b}}, false},
		{life.Report{Lease: "l", Running: []life.Epoch{b}}, true},
		{life.Report{Lease: "l", Running: []life.Epoch{{ID: "a", Epoch: 2}}}, true},
		{life.Report{Lease: "l", Running: []life.Epoch{a}, Spent: []life.Spent{{ID: "b"}}}, true},
		{life.Report{Lease: "m", Running: []life.Epoch{a}}, true},
	} {
		var c calm
		c.note(life.Report{Lease: "l", Running: []life.Epoch{a}})
		c.since = time.Unix(1, 0)
		if c.note(step.next); (c.since.Unix() != 1) != step.ends {
			t.Errorf("after %+v it has lasted since %v", step.next, c.since)
		}
	}
}
