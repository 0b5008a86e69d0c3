package main

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	elderWorker, elderStore, elderController, elderGateway = "worker-4", "store-3", "controller-3", "gateway-2"
	// The egress nodes are apart from the lists, as one takes minutes to stop. They are replaced beside the others.
	youngEgress, elderEgress = "egress-1", "egress-2"
)

var (
	young  = []string{"worker-1", "worker-2", "worker-3", "store-1", "store-2", "controller-1", "controller-2", "gateway-1"}
	elders = []string{elderWorker, elderStore, elderController, elderGateway}
)

// play replaces the young nodes round after round with deaths in between, and then the elders. It returns when the turn is over.
func (t *turn) play(ctx context.Context) error {
	end := t.rec.Start.Add(t.length)
	eldersGo := end.Add(-t.stopTimeout())
	err := t.besideEgress(ctx, youngEgress, func(ctx context.Context) error { return t.rounds(ctx, eldersGo) })
	if err != nil {
		return err
	}
	return t.besideEgress(ctx, elderEgress, func(ctx context.Context) error {
		for _, node := range elders {
			if err := t.replace(ctx, node); err != nil {
				return err
			}
		}
		for time.Now().Before(end) {
			if err := t.death(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *turn) besideEgress(ctx context.Context, node string, f func(context.Context) error) error {
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return t.replace(ctx, node) })
	both.Go(func() error { return f(ctx) })
	return both.Wait()
}

// rounds goes on until a time, and at least until each young node has been replaced.
func (t *turn) rounds(ctx context.Context, until time.Time) error {
	order := slices.Clone(young)
	for n := 0; n < len(order) || time.Now().Before(until); n++ {
		if n%len(order) == 0 {
			t.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		}
		acts := []func(context.Context) error{func(ctx context.Context) error { return t.replace(ctx, order[n%len(order)]) }, t.rest}
		if n%2 == 0 {
			acts = append(acts, t.death)
		} else if n%4 == 3 {
			acts = append(acts, t.emptyElder)
		}
		for _, act := range acts {
			if err := act(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *turn) rest(ctx context.Context) error {
	return timers.Sleep(ctx, time.Duration((1+5*t.random.Float64())*float64(time.Second)))
}

// death kills a young worker that has agents. In a quarter of the cases each, a store is dead meanwhile, or a controller has died just before.
func (t *turn) death(ctx context.Context) error {
	kind, which := t.random.IntN(4), t.random.IntN(6)
	nodes, err := t.api.Nodes(ctx)
	if err != nil {
		return err
	}
	// choose returns a young node of a role that fits, or "" if there is none.
	choose := func(role string, fits func(*v1.Node) bool) string {
		found := slices.DeleteFunc(slices.Clone(nodes), func(n *v1.Node) bool { return n.GetRole() != role || !slices.Contains(young, n.GetName()) || !fits(n) })
		if len(found) == 0 {
			return ""
		}
		return found[which%len(found)].GetName()
	}
	killWorker := func() error {
		if node := choose(worker, func(n *v1.Node) bool { return n.GetActors() > 0 }); node != "" {
			return t.killWorker(ctx, node)
		}
		return t.emptyElder(ctx)
	}
	switch kind {
	case 0:
		err = t.killDuring(ctx, choose(store, func(*v1.Node) bool { return true }), killWorker)
	case 1:
		node := choose(controller, func(n *v1.Node) bool { return n.GetDetail() == "leader" })
		if node == "" {
			node = choose(controller, func(*v1.Node) bool { return true })
		}
		err = t.killDuring(ctx, node, killWorker)
	default:
		err = killWorker()
	}
	if err != nil {
		return err
	}
	return timers.Sleep(ctx, aftermath) // No drain's fault may pass for this death's.
}

// emptyElder drains the elder worker, and samples it without actors. Only so do its samples compare.
func (t *turn) emptyElder(ctx context.Context) error {
	if err := t.drain(ctx, elderWorker); err != nil {
		return err
	}
	if err := timers.Sleep(ctx, 5*time.Second); err != nil {
		return err
	}
	t.sample(elderWorker)
	return t.api.Uncordon(ctx, []string{elderWorker})
}
