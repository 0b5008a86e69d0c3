package data

import (
	"math"
	"testing"

	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

func TestTheFreeRoomIsThatOfTheFullestGroup(t *testing.T) {
	t.Parallel()
	type fills = map[roster.NodeID]member.Fill
	three, six := [][]roster.NodeID{{1, 2, 3}, {2, 3, 1}}, [][]roster.NodeID{{1, 2, 3}, {4, 5, 6}}
	roomy, tight, lagging := member.Fill{Used: 100, Free: 900}, member.Fill{Used: 100, Free: 10}, member.Fill{Used: 268, Free: 72, Owed: 32}
	for name, c := range map[string]struct {
		groups [][]roster.NodeID
		fills  fills
		lately int64
		want   float64
	}{
		"one full disk is not needed":        {three, fills{1: tight, 2: roomy, 3: roomy}, 0, 900},
		"it is while another is away":        {three, fills{1: tight, 2: roomy}, 0, 10},
		"others have not told yet":           {three, fills{1: tight}, 0, math.Inf(1)},
		"two older ones may have room":       {three, fills{1: tight, 2: {}, 3: {}}, 0, math.Inf(1)},
		"and so may one":                     {three, fills{1: tight, 2: roomy, 3: {}}, 0, 900},
		"each node holds half":               {six, fills{1: roomy, 2: roomy, 3: roomy, 4: roomy, 5: tight, 6: tight}, 0, 20},
		"the others' news is behind":         {three, fills{1: {Used: 150, Free: 850}, 2: roomy, 3: roomy}, 80, 850},
		"two nodes each lack a third copy":   {three, fills{1: {Used: 300, Free: 40}, 2: lagging, 3: lagging}, 0, 40},
		"and this one has just taken those":  {three, fills{1: {Used: 300, Free: 40}, 2: lagging, 3: lagging}, 64, 40},
		"this node holds more for some time": {three, fills{1: {Used: 900, Free: 100}, 2: roomy, 3: roomy}, 0, 900},
	} {
		if got, _ := leastFree(c.groups, c.fills, 1, c.lately); got != c.want {
			t.Errorf("%s: %v bytes are free, want %v", name, got, c.want)
		}
	}
}

func TestOneFullDiskBesideUnheardNodesRefusesNobody(t *testing.T) {
	t.Parallel()
	holders, tight, roomy := []roster.NodeID{1, 2, 3}, member.Fill{Used: 100, Free: 10}, member.Fill{Used: 100, Free: 900}
	for _, second := range []member.Fill{{}, roomy} {
		spare := shareOut(50, holders, scalesOf([][]roster.NodeID{holders}), map[roster.NodeID]member.Fill{1: tight, 2: second, 3: {}})
		if spare[1] != 0 || spare[2] != 50 || spare[3] != 50 {
			t.Errorf("beside %+v they must spare %v", second, spare)
		}
	}
}
