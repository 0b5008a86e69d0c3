package store

import (
	"math"
	"testing"

	"github.com/stet-run/stet/internal/store/roster"
)

func TestTheFreeRoomIsThatOfTheFullestGroup(t *testing.T) {
	t.Parallel()
	type fills = map[roster.NodeID]fill
	three, six := [][]roster.NodeID{{1, 2, 3}, {2, 3, 1}}, [][]roster.NodeID{{1, 2, 3}, {4, 5, 6}}
	roomy, tight := fill{Used: 100, Free: 900}, fill{Used: 100, Free: 10}
	for name, c := range map[string]struct {
		groups [][]roster.NodeID
		fills  fills
		lately int64
		want   float64
	}{
		"one full disk is not needed":        {three, fills{1: tight, 2: roomy, 3: roomy}, 0, 900},
		"it is while another is away":        {three, fills{1: tight, 2: roomy}, 0, 10},
		"older nodes tell nothing":           {three, fills{1: tight}, 0, math.Inf(1)},
		"each node holds half":               {six, fills{1: roomy, 2: roomy, 3: roomy, 4: roomy, 5: tight, 6: tight}, 0, 20},
		"the others' news is behind":         {three, fills{1: {Used: 150, Free: 850}, 2: roomy, 3: roomy}, 80, 850},
		"this node holds more for some time": {three, fills{1: {Used: 900, Free: 100}, 2: roomy, 3: roomy}, 0, 900},
	} {
		if got, _ := leastFree(c.groups, c.fills, 1, c.lately); got != c.want {
			t.Errorf("%s: %v bytes are free, want %v", name, got, c.want)
		}
	}
}
