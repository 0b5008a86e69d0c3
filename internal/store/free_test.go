package store

import (
	"errors"
	"math"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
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

func TestAClientCanAskTheStoreToLeaveRoom(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.put(0, "first", nil)
	put := func(leave int64) error {
		_, err := c.nodes[0].s3.Put(t.Context(), "pack", content(1, 1<<20), blob.Condition{Leave: leave})
		return err
	}
	c.eventually("refuse, once the room is known", func() error {
		if err := put(blob.Unbounded); !errors.Is(err, blob.ErrFull) {
			return errors.Join(errors.New("the put is not refused for lack of room"), err)
		}
		return nil
	})
	c.eventually("take one that asks for little", func() error { return put(1) })
}
