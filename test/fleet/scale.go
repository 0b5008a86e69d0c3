package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/control/lease"
)

const (
	// victims is how many workers have a process to themselves, so that they can die alone.
	victims = 5
	// perProcess is how many of the others share one.
	perProcess = 56
	// stall is how long all controllers are stopped.
	stall = 10 * time.Second
)

// A trial is one run of scale.
type trial struct {
	*rig
	api    *client.Client
	doomed []string
	// twentieth is the process that has that share of the workers.
	twentieth string
	// lastZone has the processes of that zone, with their numbers of workers.
	lastZone map[string]int
	// alive counts the workers that should be ready, and actors those that they should run.
	alive, actors int
}

// scale prints a line for each step, with its time, the cores that each controller kept busy,
// and the least that any worker had left of its lease. It fails if a living worker loses its actors.
func scale(ctx context.Context, stet, dir string) error {
	return play(ctx, stet, dir, func(t *trial) []step {
		return []step{
			{"gateway", time.Minute, t.addGateway}, {"deaths", 2 * time.Minute, t.kill}, {"twentieth", 2 * time.Minute, t.killTwentieth}, {"drain", 15 * time.Minute, t.drain},
			{"new leader", time.Minute, t.depose}, {"stall", 2 * time.Minute, t.stall}, {"list", 5 * time.Minute, t.list},
		}
	})
}

type step struct {
	name     string
	patience time.Duration
	do       func(context.Context) (string, error)
}

// play fills a new cluster, takes it through some steps, and checks every head.
func play(ctx context.Context, stet, dir string, steps func(*trial) []step) error {
	r, err := newRig(stet, dir)
	defer r.close()
	if err != nil {
		return err
	}
	t := &trial{rig: r, actors: *workers * *actors, lastZone: map[string]int{}}
	if t.api, err = connect(filepath.Join(dir, config.AdminFile)); err != nil {
		return err
	}
	defer t.api.Close()
	fill := []step{{"found", time.Minute, t.found}, {"join", time.Minute, t.join}, {"create", time.Hour, t.create}, {"calm", *calm + time.Hour, t.calm}}
	for _, step := range slices.Concat(fill, steps(t), []step{{"check", 10 * time.Minute, t.check}}) {
		if err := t.measure(ctx, step.name, step.patience, step.do); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func (t *trial) measure(ctx context.Context, name string, patience time.Duration, do func(context.Context) (string, error)) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	before := t.seconds()
	began := time.Now()
	note, err := do(ctx)
	took, files := time.Since(began).Seconds(), 0
	fmt.Printf("%-10s %5.1f s; cores", name, took)
	after := t.seconds()
	for _, role := range slices.Sorted(maps.Keys(after)) {
		fmt.Printf(" %s %.2f", role, max(0, after[role]-before[role])/took)
		files = max(files, t.use(role).files)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Printf("; %d files", files)
	if t.leastLeft < lease.TTL {
		fmt.Printf("; lease left %.1f s", t.leastLeft.Seconds())
	}
	fmt.Println(strings.TrimSuffix("; "+note, "; "))
	if t.leastLeft = lease.TTL; len(t.ended) > *workers-t.alive {
		err = errors.Join(err, fmt.Errorf("%d leases have ended, and %d workers have died", len(t.ended), *workers-t.alive))
	}
	return err
}

// await returns the nodes once ok holds for them.
func (t *trial) await(ctx context.Context, ok func([]*v1.Node) bool) ([]*v1.Node, error) {
	for {
		nodes, err := t.api.Nodes(ctx)
		if err == nil && ok(nodes) {
			return nodes, nil
		}
		if over := timers.Sleep(ctx, 200*time.Millisecond); over != nil {
			return nil, errors.Join(fmt.Errorf("%d workers are ready: %w", ready(nodes, pki.Worker), over), err)
		}
	}
}

func ready(nodes []*v1.Node, role pki.Role) (count int) {
	for _, n := range nodes {
		if n.Role == string(role) && n.State == "ready" {
			count++
		}
	}
	return count
}

// whole reports whether every living worker is ready, and they run every actor.
func (t *trial) whole(nodes []*v1.Node) bool {
	return ready(nodes, pki.Worker) == t.alive && runningOn(nodes) == t.actors
}

func runningOn(nodes []*v1.Node) (running int) {
	for _, n := range nodes {
		if n.State == "ready" {
			running += int(n.Actors)
		}
	}
	return running
}

func (t *trial) found(ctx context.Context) (string, error) {
	err := t.startNode(pki.Gateway, 1)
	for n := 1; n <= 3; n++ {
		err = errors.Join(err, t.startNode(pki.Controller, n), t.startNode(pki.Store, n))
	}
	if err == nil {
		_, err = t.await(ctx, func(nodes []*v1.Node) bool { return ready(nodes, pki.Controller)+ready(nodes, pki.Store) == 6 })
	}
	return "", err
}

func (t *trial) join(ctx context.Context) (string, error) {
	for n := 1; t.alive < *workers; n++ {
		count, zone := 1, t.alive*zones / *workers + 1
		if n == victims+1 {
			count = max(*workers/20, 1)
		} else if n > victims {
			count = min(perProcess, (zone**workers+zones-1)/zones-t.alive)
		}
		name, err := t.startWorkers(n, count, fmt.Sprint("zone-", zone))
		if err != nil {
			return "", err
		}
		if zone == zones {
			t.lastZone[name] = count
		}
		if t.alive += count; n <= victims {
			t.doomed = append(t.doomed, name)
		} else if n == victims+1 {
			t.twentieth = name
		}
	}
	_, err := t.await(ctx, func(nodes []*v1.Node) bool { return ready(nodes, pki.Worker) == t.alive })
	return fmt.Sprint(t.alive, " workers"), err
}

func (t *trial) create(ctx context.Context) (string, error) {
	return fmt.Sprint(*workers**actors, " actors"), crowd(ctx, t.api, *workers**actors)
}

func (t *trial) leader(ctx context.Context) (name string, err error) {
	_, err = t.await(ctx, func(nodes []*v1.Node) bool {
		if i := slices.IndexFunc(nodes, func(n *v1.Node) bool { return n.Detail == "leader" }); i >= 0 {
			name = nodes[i].Name
		}
		return name != ""
	})
	return name, err
}

func (t *trial) calm(ctx context.Context) (string, error) {
	if err := timers.Sleep(ctx, max(*calm, 2**interval)); err != nil { // Every actor is then saved.
		return "", err
	}
	leader, err := t.leader(ctx)
	return fmt.Sprintf("%s leads in %d MiB", leader, t.use(leader).memory>>20), err
}

func (t *trial) addGateway(ctx context.Context) (string, error) {
	err := t.startNode(pki.Gateway, 2)
	if err == nil {
		_, err = t.await(ctx, func(nodes []*v1.Node) bool { return ready(nodes, pki.Gateway) == 2 })
	}
	return fmt.Sprintf("every route in %d MiB", t.use(config.NodeName(pki.Gateway, 2)).memory>>20), err
}

// kill silences one worker after another, as the death of its host would.
func (t *trial) kill(ctx context.Context) (string, error) {
	note := "ms from the lease's end until all ran:"
	for _, name := range t.doomed {
		t.signal(name, syscall.SIGSTOP)
		t.alive--
		if err := timers.Sleep(ctx, lease.TTL); err != nil {
			return note, err
		}
		if _, err := t.await(ctx, t.whole); err != nil {
			return note, err
		}
		t.mu.Lock()
		note += fmt.Sprint(" ", t.started.Sub(t.ended[name]).Milliseconds())
		t.mu.Unlock()
	}
	return note, nil
}

// killTwentieth silences a twentieth of the workers at once.
func (t *trial) killTwentieth(ctx context.Context) (string, error) {
	count, began := max(*workers/20, 1), time.Now()
	t.signal(t.twentieth, syscall.SIGSTOP)
	t.alive -= count
	_, err := t.await(ctx, t.whole)
	t.mu.Lock()
	defer t.mu.Unlock()
	return fmt.Sprintf("%d workers; all ran after %.1f s", count, t.started.Sub(began).Seconds()), err
}

// drain empties 3% of the workers, as one batch of an upgrade does.
func (t *trial) drain(ctx context.Context) (string, error) {
	nodes, err := t.await(ctx, t.whole)
	if err != nil {
		return "", err
	}
	return t.drainSome(ctx, nodes, nil)
}

// drainSome is drain without the wait for a whole fleet.
func (t *trial) drainSome(ctx context.Context, nodes []*v1.Node, progress func(*v1.DrainResponse)) (string, error) {
	var names []string
	moved := uint32(0)
	for _, n := range nodes {
		if n.Actors > 0 && len(names) < *workers*3/100 {
			names, moved = append(names, n.Name), moved+n.Actors
		}
	}
	err := errors.Join(t.api.Drain(ctx, names, progress), t.api.Uncordon(ctx, names))
	return fmt.Sprintf("%d workers, %d actors", len(names), moved), err
}

// depose kills the leader, and returns once the next knows where every actor runs.
func (t *trial) depose(ctx context.Context) (string, error) {
	leader, err := t.leader(ctx)
	if err == nil {
		t.signal(leader, syscall.SIGKILL)
		_, err = t.await(ctx, t.whole)
	}
	for n := 1; n <= 3 && err == nil; n++ {
		if config.NodeName(pki.Controller, n) == leader {
			err = t.startNode(pki.Controller, n)
		}
	}
	return "", err
}

// stall stops all controllers, so that every worker renews in the store and then all come back at once.
func (t *trial) stall(ctx context.Context) (string, error) {
	if _, err := t.await(ctx, func(nodes []*v1.Node) bool { return ready(nodes, pki.Controller) == 3 }); err != nil {
		return "", err
	}
	t.signal(string(pki.Controller), syscall.SIGSTOP)
	time.Sleep(stall)
	t.signal(string(pki.Controller), syscall.SIGCONT)
	woke := time.Now()
	_, err := t.await(ctx, t.whole)
	return fmt.Sprintf("whole %.1f s after it", time.Since(woke).Seconds()), err
}

func (t *trial) list(ctx context.Context) (string, error) {
	began, first, running := time.Now(), time.Duration(0), 0
	for a, err := range t.api.List(ctx) {
		if err != nil {
			return "", err
		}
		if first == 0 {
			first = time.Since(began)
		}
		if a.State == "running" {
			running++
		}
	}
	if running != *workers**actors {
		return "", fmt.Errorf("%d actors are listed as running", running)
	}
	return fmt.Sprintf("first page in %d ms", first.Milliseconds()), nil
}

// check has every actor's head and newest generation read back.
func (t *trial) check(ctx context.Context) (string, error) {
	t.signal("hollow", syscall.SIGUSR1)
	for {
		t.mu.Lock()
		checked, wrong := t.checked, t.wrong
		t.mu.Unlock()
		if wrong > 0 {
			return "", fmt.Errorf("%d heads are wrong: see the emulators' logs", wrong)
		}
		if err := timers.Sleep(ctx, 200*time.Millisecond); err != nil || checked >= *workers**actors {
			return fmt.Sprint(checked, " heads"), err
		}
	}
}
