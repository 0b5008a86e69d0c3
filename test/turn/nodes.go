package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/chaos"
)

// The roles.
const (
	worker     = "worker"
	store      = "store"
	controller = "controller"
	gateway    = "gateway"
	egress     = "egress"
)

// patience is how long a node may take to stop or to be ready, which is more than the longest stop-timeout.
const patience = 6 * time.Minute

func roleOf(node string) string {
	role, _, _ := strings.Cut(node, "-")
	return role
}

// await calls check until it passes, and otherwise returns its last error.
func await(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil || timers.Sleep(ctx, 250*time.Millisecond) != nil {
			return err
		}
	}
}

// did records a step that began at start, and passes its error on. One that has failed ends the turn.
func (t *turn) did(s step, start time.Time, err error) error {
	s.span = since(start)
	if err != nil {
		s.Kind = "failed " + s.Kind
		err = fmt.Errorf("%s of %s: %w", s.Kind, s.Node, err)
	}
	t.note(func(r *record) { r.Steps = append(r.Steps, s) })
	log.Printf("%s of %s, in %.1f s", s.Kind, s.Node, s.End.Sub(start).Seconds())
	return err
}

// replace takes a node out of service as the manual says, and starts its successor on an empty disk.
func (t *turn) replace(ctx context.Context, node string) (err error) {
	defer func(start time.Time) { err = t.did(step{Kind: replaced, Node: node}, start, err) }(time.Now())
	retire := t.stop
	switch roleOf(node) {
	case worker:
		retire = t.drain
	case gateway:
		t.gateways.takeOut(node)
		defer t.gateways.putIn(node)
		if err := timers.Sleep(ctx, time.Second); err != nil { // The last connections send their requests.
			return err
		}
	}
	if err := retire(ctx, node); err != nil {
		return err
	}
	if err := t.cluster.Wipe(ctx, node); err != nil {
		return err
	}
	if roleOf(node) == worker { // That is refused until the worker counts as down.
		if err := await(ctx, func(ctx context.Context) error { return t.api.RemoveNode(ctx, node) }); err != nil {
			return err
		}
	}
	return t.start(ctx, node)
}

func (t *turn) drain(ctx context.Context, node string) error {
	s, start := step{Kind: drained, Node: node}, time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := t.api.Drain(ctx, []string{node}, func(progress *v1.DrainResponse) {
		s.Cost = append(s.Cost, progress.GetEnded()...)
		for name, what := range progress.GetLost() {
			s.Cost = append(s.Cost, name+": "+what)
		}
	})
	return t.did(s, start, err)
}

// stop sends a node's process SIGTERM, and waits for its end. Its keeper is stopped first, and so starts no other.
func (t *turn) stop(ctx context.Context, node string) (err error) {
	defer func(start time.Time) { err = t.did(step{Kind: stopped, Node: node}, start, err) }(time.Now())
	info, err := local.Describe(t.dir, node)
	if err != nil {
		return err
	}
	if err := errors.Join(chaos.SignalProgram(info, "stet-node", unix.SIGSTOP), chaos.SignalProgram(info, "stet", unix.SIGTERM)); err != nil {
		return err
	}
	return await(ctx, func(context.Context) error {
		if info, err := local.Describe(t.dir, node); err != nil || info.Pid != 0 {
			return errors.Join(err, errors.New("its process does not end"))
		}
		return nil
	})
}

// start boots a node, and waits until it and the controllers say that it is ready.
func (t *turn) start(ctx context.Context, node string) error {
	if err := t.cluster.Command(ctx, "fault", "start", node); err != nil {
		return err
	}
	return await(ctx, func(ctx context.Context) error {
		if err := t.api.Health(ctx, node); err != nil {
			return err
		}
		nodes, err := t.api.Nodes(ctx)
		if err == nil && !slices.ContainsFunc(nodes, func(n *v1.Node) bool { return n.GetName() == node && n.GetState() == "ready" }) {
			err = errors.New("it is not listed as ready")
		}
		return err
	})
}

// killWorker has a worker's host die, measures what its agents lose, and starts it again on its old disk.
func (t *turn) killWorker(ctx context.Context, node string) error {
	info, err := local.Describe(t.dir, node)
	if err != nil {
		return err
	}
	start := time.Now()
	failovers, err := bench.Outlive(ctx, t.api, t.agents, node, func(ctx context.Context) error {
		start = time.Now()
		// On a busy machine the kill can take seconds to cut the node's link, and its agents must not answer meanwhile.
		return errors.Join(os.WriteFile(filepath.Join(info.Cgroup, "cgroup.freeze"), []byte("1"), 0), local.Inject(ctx, t.dir, local.Fault{Action: local.Kill, Node: node}))
	})
	return errors.Join(t.did(step{Kind: died, Node: node, Failovers: failovers, Err: textOf(err)}, start, nil), t.start(ctx, node))
}

// killDuring has a store's or a controller's host be dead while f runs.
func (t *turn) killDuring(ctx context.Context, node string, f func() error) error {
	start := time.Now()
	err := t.cluster.Command(ctx, "fault", "kill", node)
	if err == nil {
		err = f()
	}
	if err == nil {
		err = t.start(ctx, node)
	}
	return t.did(step{Kind: died, Node: node}, start, err)
}
