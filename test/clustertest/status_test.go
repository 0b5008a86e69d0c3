package clustertest

import (
	"context"
	"fmt"
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/status"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
)

func TestTheTotalsHaveMoreUnreachableActorsThanAreShown(t *testing.T) {
	t.Parallel()
	const hidden = 5
	const actors = status.MaxActors + hidden
	c := newCluster(t, 1, 0)
	// This worker keeps the store when it is isolated, and so its lease.
	n := &node{host: &fakeHost{dir: t.TempDir(), instances: map[string]*fakeInstance{}, repo: snapshot.NewRepo(c.store)}}
	config := worker.Config{Name: "w1", Listen: c.address(11, 7200), Identity: c.issue(pki.Worker, "w1"), Controllers: []string{c.relay(c.controllers[0], &n.isolated)}}
	config.Advertise = c.relay(config.Listen, &n.isolated)
	n.run = func(ctx context.Context) error {
		return worker.RunOn(ctx, config, mortalHost{n.host, &n.dead}, c.store)
	}
	c.add("w1", n)
	defer c.kill("w1")
	c.awaitReady()
	for i := range actors {
		c.run(fmt.Sprint("a", i), "")
		must(c.Checkpoint(c.ctx, fmt.Sprint("a", i), ""))(t)
	}
	n.isolated.Store(true)
	defer n.isolated.Store(false)
	var o *v1.OverviewResponse
	awaitUncounted := func(want uint32) {
		c.eventually(fmt.Sprint("they are unreachable, with ", want, " not counted"), func() bool {
			o = must(c.Overview(c.ctx))(t)
			return o.States["unreachable"] == actors && o.Uncounted == want
		})
	}
	awaitUncounted(0)
	var unsaved time.Duration
	for i := range actors {
		unsaved += c.inspect(fmt.Sprint("a", i)).CheckpointAge.AsDuration()
	}
	awaitUncounted(0)
	if total := o.Risk.GetUnsaved().AsDuration(); total < unsaved {
		t.Errorf("the actors had %v unsaved in all, and then the total was %v", unsaved, total)
	}
	equal(t, len(o.Actors), status.MaxActors)
	rest := o.Risk.GetUnsaved().AsDuration()
	for _, a := range o.Actors {
		rest -= a.CheckpointAge.AsDuration()
	}
	if oldest := o.Risk.GetOldest().AsDuration(); rest <= 0 || rest > hidden*oldest {
		t.Errorf("the total has %v for the %d that are not shown, and the oldest work is %v", rest, hidden, oldest)
	}

	c.nodes["c1"].isolated.Store(true)
	defer c.nodes["c1"].isolated.Store(false)
	awaitUncounted(actors)
}
