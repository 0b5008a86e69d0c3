package fds

import (
	"maps"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestArrangeReachesAnyTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sources := rapid.MapOf(rapid.IntRange(0, 12), rapid.IntRange(0, 12)).Draw(t, "sources")
		table := map[int]int{}
		for _, from := range sources {
			table[from] = from
		}
		for _, m := range arrange(sources) {
			content, open := table[m.from]
			if !open || m.from == m.to {
				t.Fatalf("move %v would fail", m)
			}
			if m.to < 0 {
				delete(table, m.from)
			} else {
				table[m.to] = content
			}
		}
		if !maps.Equal(table, sources) {
			t.Fatalf("got the table %v", table)
		}
	})
}

func TestPatienceNeverStarvesCuts(t *testing.T) {
	var p patience
	start := time.Now()
	for i, step := range []struct {
		at     time.Duration
		unread int
		wait   bool
	}{
		{0, 0, false},
		{time.Second, 32, true},
		{time.Second + time.Millisecond, 0, false}, // the actor has read
		{2 * time.Second, 32, true},
		{2*time.Second + inotifyPatience, 64, false}, // it has not
		{time.Minute, 64, false},
		{2 * time.Minute, 96, false},
		{3 * time.Minute, 16, true}, // it reads again
	} {
		if got := p.wait(step.unread, start.Add(step.at)); got != step.wait {
			t.Errorf("step %d: wait = %v", i, got)
		}
	}
}
