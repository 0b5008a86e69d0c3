//go:build known

package clustertest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/status"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
)

func TestKnownTheTotalsLeaveOutManyUnreachableActors(t *testing.T) {
	const actors = 2 * status.MaxActors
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
	c.eventually("they are unreachable", func() bool { return must(c.Overview(c.ctx))(t).States["unreachable"] == actors })
	var unsaved time.Duration
	for i := range actors {
		unsaved += c.inspect(fmt.Sprint("a", i)).CheckpointAge.AsDuration()
	}
	if shown := must(c.Overview(c.ctx))(t).Risk.GetUnsaved().AsDuration(); shown < unsaved {
		t.Errorf("the actors had %v unsaved in all, and then the total was %v", unsaved, shown)
	}
}
