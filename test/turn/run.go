package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/test/check/chaos"
)

// upFlags make a small cluster with two gateways and two egress nodes. Its low bandwidth bounds the store, and keeps hot agents ahead of it.
var upFlags = []string{"--zones=3", "--bandwidth=2MB", "--stage-memory=256MiB"}

// A turn is a run in progress.
type turn struct {
	options
	dir      string
	cluster  *chaos.Cluster
	api      *client.Client
	gateways *balancer
	agents   []*bench.Agent
	random   *rand.Rand

	mu  sync.Mutex // guards rec
	rec *record
}

// note changes the record.
func (t *turn) note(change func(*record)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(t.rec)
}

// stopTimeout is the egress nodes' setting of that name. A turn of 40 minutes has the default.
func (o options) stopTimeout() time.Duration { return o.length / 8 }

// run makes a cluster, records a turn on it, and removes it. What goes wrong once the turn has begun is in the record.
func run(ctx context.Context, o options) (_ *record, err error) {
	t := &turn{
		options: o, dir: filepath.Join(o.out, "cluster"), random: rand.New(rand.NewPCG(o.seed, 0)),
		rec: &record{Nodes: map[string]string{}, Agents: map[string]*agentRecord{}, Series: map[string]*series{storeHeap: {Noise: storeHeapNoise}}},
	}
	if t.cluster, err = chaos.Start(ctx, o.stet, t.dir, chaos.Plan{AsS3: o.asS3, Flags: upFlags}); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, t.cluster.Close()) }()
	if t.api, err = client.New(t.cluster.Target.API); err != nil {
		return nil, err
	}
	defer t.api.Close()
	defer serveModel(t, t.cluster.Target.Calls)()
	t.gateways = newBalancer(t.dir, "gateway-1", "gateway-2")
	if err := t.prepareNodes(ctx); err != nil {
		return nil, err
	}
	if err := t.startAgents(ctx, &http.Client{Transport: &http.Transport{DialContext: t.gateways.dial, DisableKeepAlives: true}}); err != nil {
		return nil, err
	}

	log.Print("the turn begins")
	t.rec.Start = time.Now()
	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	t.watch(watching, &watchers)
	failed := t.play(ctx)
	t.note(func(r *record) { r.End = time.Now() })
	stop()
	watchers.Wait()
	if failed == nil {
		failed = t.verify(ctx)
	}
	t.note(func(r *record) { r.Broken = textOf(failed) })
	return t.rec, t.saveEvents(ctx)
}

// prepareNodes gives the egress nodes their stop-timeout, and notes which nodes there are.
func (t *turn) prepareNodes(ctx context.Context) error {
	path := filepath.Join(t.dir, config.SharedFile)
	settings, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := config.WritePrivate(path, fmt.Appendf(settings, "stop-timeout: %v\n", t.stopTimeout())); err != nil {
		return err
	}
	for _, node := range []string{"egress-1", "egress-2"} {
		if err := t.cluster.Command(ctx, "fault", "kill", node); err != nil {
			return err
		}
	}
	if err := t.cluster.Command(ctx, "up"); err != nil {
		return err
	}
	bundles, err := filepath.Glob(config.BundlePath(t.dir, "*"))
	for _, bundle := range bundles {
		node := filepath.Base(bundle[:len(bundle)-len(filepath.Ext(bundle))])
		t.rec.Nodes[node] = roleOf(node)
	}
	return err
}
