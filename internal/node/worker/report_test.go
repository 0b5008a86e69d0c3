package worker

import (
	"testing"

	"github.com/stet-run/stet/internal/node/actor"
)

func TestAnInstanceCountsInFullWhileItsMemoryLoads(t *testing.T) {
	u := usage{load: load{memory: 10}}
	u.expect(100)
	if got := u.weigh(actor.Status{Memory: 40, Waiting: true}); got != 100 || u.unloaded != 60 {
		t.Errorf("it counts %d, with %d to come", got, u.unloaded)
	}
	if got := u.weigh(actor.Status{Memory: 90}); got != 90 {
		t.Errorf("loaded, it counts %d", got)
	}
	if got := u.weigh(actor.Status{Memory: 20, Waiting: true}); got != 20 {
		t.Errorf("while it later waits for a block, it counts %d", got)
	}
}

func TestAnInstanceCountsByItsWorkingSetAndSomeSlack(t *testing.T) {
	var u usage
	u.expect(1000)
	u.cold = 750
	for _, c := range []struct {
		status                actor.Status
		counted, memory, swap int64
	}{
		{actor.Status{Waiting: true}, 250, 250, 750},
		{actor.Status{Memory: 600, Swapped: 400, Waiting: true}, 250, 50, 350},
		{actor.Status{Memory: 1000, Swapped: 800}, 250, 50, 0},
		{actor.Status{Memory: 1000}, 1000, 0, 0},
	} {
		u.memory = u.weigh(c.status)
		u.cool(c.status)
		if memory, swap := u.claims(); u.memory-u.cold != c.counted || memory != c.memory || swap != c.swap {
			t.Errorf("%+v: it counts as %d, and claims %d and %d", c, u.memory-u.cold, memory, swap)
		}
	}
}
