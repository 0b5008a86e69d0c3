package controller

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot"
)

// findLost looks for the actors that the workers have lost, or were losing, between the call's start and its arrival.
func (d *drain) findLost(ctx context.Context, deadline time.Time) error {
	t, began := d.term, startOf(ctx)
	if err := t.informed(ctx); err != nil || d.earlier != nil {
		return err
	}
	since := began.earliest.Add(slack)
	if since.Before(t.start) && began.latest.Add(slack).After(t.start) {
		if err := began.narrow(); err != nil { // That is less work.
			return err
		}
	}
	var ids []string
	t.look(func(time.Duration) {
		if ids = t.epochs.changedSince(since); since.Before(t.start) { // Only their heads know what earlier leaders did.
			ids = t.sched.Page("", math.MaxInt)
		}
	})
	var mu sync.Mutex
	d.lost = map[string]map[string]uint64{}
	drained := func(l snapshot.Loss) bool { return slices.Contains(d.nodes, l.Node) }
	err := t.eachHead(ctx, ids, func(h snapshot.Head) error {
		first, err := t.firstLoss(ctx, h, drained)
		if first == nil && drained(h.Loss()) {
			first = new(h.Loss())
		}
		mu.Lock()
		defer mu.Unlock()
		if first != nil {
			if d.lost[first.Node] == nil {
				d.lost[first.Node] = map[string]uint64{}
			}
			d.lost[first.Node][h.ID] = first.Epoch
		}
		return err
	})
	if err != nil && connect.CodeOf(err) == connect.CodeUnknown && time.Now().Before(deadline) { // A drain outwaits the store.
		return rpc.Errorf(connect.CodeUnavailable, "the drain has not begun, as the store does not answer: %w", err)
	}
	return err
}

// losses returns by name how far those residents went back that lost an instance on a drained worker.
func (d *drain) losses(ctx context.Context, empty bool) (map[string]string, error) {
	var ids []string
	for _, residents := range d.residents {
		ids = slices.AppendSeq(ids, maps.Keys(residents))
	}
	var mu sync.Mutex
	lost := map[string]string{}
	err := d.term.eachHead(ctx, ids, func(h snapshot.Head) error {
		if empty && h.Owner.Node != "" && !h.Unrun { // If that is a drained one, the actor waits for a worker, which will record the loss.
			h.Losses = append(h.Losses, h.Loss())
		}
		i := slices.IndexFunc(h.Losses, func(l snapshot.Loss) bool {
			epoch, resided := d.residents[l.Node][h.ID]
			return resided && l.Epoch >= epoch
		})
		mu.Lock()
		defer mu.Unlock()
		if i >= 0 {
			lost[h.Spec.Name] = describeLoss(h.Spec.Name, h.Losses[i])
		}
		return nil
	})
	return lost, err
}

// eachHead calls f, on many goroutines, with the heads of those actors that have one.
func (t *term) eachHead(ctx context.Context, ids []string, f func(snapshot.Head) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for _, id := range ids {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, storeTimeout)
			defer cancel()
			h, err := t.repo.Head(ctx, id)
			if errors.Is(err, snapshot.ErrNotFound) || errors.Is(err, snapshot.ErrCorrupt) { // It is being created, or can run nowhere.
				return nil
			} else if err != nil {
				return err
			}
			return f(h)
		})
	}
	return group.Wait()
}
