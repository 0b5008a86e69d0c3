//go:build known

package store

import (
	"testing"

	"github.com/stet-run/stet/internal/store/roster"
)

// Two nodes each lack one object's third copy, which will take its room when it is repaired.
func TestKnownCopiesThatLagCountAsFreeRoom(t *testing.T) {
	fills := map[roster.NodeID]fill{1: {Used: 300, Free: 40}, 2: {Used: 268, Free: 72}, 3: {Used: 268, Free: 72}}
	if free, _ := leastFree([][]roster.NodeID{{1, 2, 3}}, fills, 2, 0); free > 40 {
		t.Errorf("the store tells of %v bytes of room, and 40 will be left", free)
	}
}
