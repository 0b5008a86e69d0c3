package main

import (
	"context"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/config"
)

// zones is how many the workers of a trial are in.
const zones = 3

// zone is like scale, with the loss of a zone as its only fault.
func zone(ctx context.Context, stet, dir string) error {
	return play(ctx, stet, dir, func(t *trial) []step { return []step{{"zone", 3 * time.Minute, t.loseZone}} })
}

// loseZone silences the last zone's workers, a store node and the leader, a second into a drain.
func (t *trial) loseZone(ctx context.Context) (string, error) {
	leader, err := t.leader(ctx)
	if err != nil {
		return "", err
	}
	nodes, err := t.await(ctx, t.whole)
	if err != nil {
		return "", err
	}
	drained := t.beginDrain(ctx, nodes)
	_ = timers.Sleep(ctx, time.Second)
	died, before := time.Now(), t.alive
	t.signal(leader, syscall.SIGSTOP)
	t.signal(config.NodeName(pki.Store, zones), syscall.SIGSTOP)
	for name, count := range t.lastZone {
		t.signal(name, syscall.SIGSTOP)
		t.alive -= count
	}
	_, err = t.await(ctx, t.whole)
	return fmt.Sprintf("%d workers; %s\n%s", before-t.alive, <-drained, t.since(died)), err
}

// beginDrain logs the drain's progress every five seconds, and all of it once no actor remains.
func (t *trial) beginDrain(ctx context.Context, nodes []*v1.Node) <-chan string {
	drained, began := make(chan string, 1), time.Now()
	go func() {
		var logged time.Time
		note, err := t.drainSome(ctx, nodes, func(p *v1.DrainResponse) {
			if p.Remaining == 0 || time.Since(logged) > 5*time.Second {
				slog.Info("drain", "remaining", p.Remaining, "reason", p.Reason, "lost", len(p.Lost))
				logged = time.Now()
			}
		})
		drained <- fmt.Sprintf("%s drained in %.0f s (%.400v)", note, time.Since(began).Seconds(), err) // It may name actors that it had moved to the lost zone.
	}()
	return drained
}

// outlive begins a drain of an emulated fleet, and returns once that is over, the caller has silenced a zone, and every actor runs again.
func outlive(ctx context.Context, c *client.Client) error {
	t := &trial{api: c}
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return err
	}
	t.alive, t.actors = ready(nodes, pki.Worker), runningOn(nodes)
	drained := t.beginDrain(ctx, nodes)
	_, err = t.await(ctx, func(nodes []*v1.Node) bool {
		return ready(nodes, pki.Worker) < t.alive*3/4 && runningOn(nodes) >= t.actors
	})
	fmt.Printf("all ran at %d\n", time.Now().Unix())
	fmt.Println(<-drained)
	return err
}
