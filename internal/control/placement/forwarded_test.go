package placement

import (
	"slices"
	"testing"
	"time"
)

func TestALossKeepsTheTimeOfItsFirstReport(t *testing.T) {
	var n node
	lasting, first, second := Forwarded{}, Forwarded{Lost: "reset", Serial: 1}, Forwarded{Lost: "reset", Serial: 2}
	n.noteForwarded(10, []Forwarded{lasting, first})
	n.noteForwarded(20, []Forwarded{lasting, first, second})
	n.noteForwarded(30, []Forwarded{second, first, lasting})
	var got []time.Duration
	for _, f := range n.forwarded {
		got = append(got, f.Heard)
	}
	if want := []time.Duration{20, 10, 30}; !slices.Equal(got, want) {
		t.Errorf("heard at %d, not %d", got, want)
	}
}
