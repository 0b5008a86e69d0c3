package service

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// dateStart fails if a repetition of the call would tell better which losses fall within it.
func (d *drain) dateStart(ctx context.Context) error {
	t, began := d.term, request.StartOf(ctx)
	whole, err := t.Usable(ctx)
	if err != nil {
		return err
	}
	if d.blind = !whole; d.Earlier != nil {
		return nil
	}
	if began.Earliest.Add(slack).Before(t.Began()) && began.Latest.Add(slack).After(t.Began()) || d.unaccounted(began.Earliest) && !d.unaccounted(began.Latest) {
		if err := began.Narrow(); err != nil { // That is less work.
			return err
		}
	}
	if d.doubtsConnections(began) {
		began.Reconnect() // So a caller that does not repeat calls hears of it once.
		return began.Narrow()
	}
	return nil
}

// findLost looks for the actors that the workers have lost, or were losing, between the call's start and their cordon, and marks the call.
func (d *drain) findLost(ctx context.Context, deadline time.Time) error {
	err := d.readLost(ctx)
	if err != nil && connect.CodeOf(err) == connect.CodeUnknown && time.Now().Before(deadline) { // A drain outwaits the store.
		return rpc.Errorf(connect.CodeUnavailable, "the drain goes on, but the store does not answer: %w", err)
	} else if err != nil {
		return err
	}
	d.term.Update(func(tx leader.Tx) {
		d.enlist(tx)
		d.MarkLocked(ledger.Mark{})
	})
	return d.term.Sync(ctx)
}

// unaccounted reports whether the workers may have lost, in a call that began then, an actor whose head cannot be read.
func (d *drain) unaccounted(began time.Time) (doubt bool) {
	t := d.term
	t.Read(func(s leader.State) {
		doubt = d.blind && slices.ContainsFunc(d.nodes, func(node string) bool { return s.Unaccounted(node, began.Add(slack)) })
	})
	return doubt
}

// findLostUnread ends a drain that began while some heads could not be read. It needs those only if the workers may have lost their actors.
func (d *drain) findLostUnread(ctx context.Context) error {
	t := d.term
	var unread int
	doubt := d.unaccounted(request.StartOf(ctx).Earliest)
	if t.Read(func(s leader.State) { _, unread = s.Unindexed() }); unread > 0 && !doubt {
		return nil
	}
	if err := t.Informed(ctx); err != nil {
		return err
	}
	err := d.readLost(ctx)
	t.Update(func(tx leader.Tx) { d.enlist(tx) })
	return err
}

// readLost notes the actors whose heads tell of a loss on the workers since the call's start.
func (d *drain) readLost(ctx context.Context) error {
	t, since := d.term, request.StartOf(ctx).Earliest.Add(slack)
	var ids []string
	t.Read(func(s leader.State) {
		if ids = s.ChangedSince(since); since.Before(t.Began()) { // Only their heads know what earlier leaders did.
			ids = s.Page("", math.MaxInt)
		}
	})
	var mu sync.Mutex
	d.lost = map[string]map[string]uint64{}
	drained := func(l heads.Loss) bool { return slices.Contains(d.nodes, l.Node) }
	return t.Heads.Each(ctx, ids, func(h heads.Head) error {
		first, err := d.finder.firstLoss(ctx, h, drained)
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
}

// losses returns by name how far those residents went back that lost an instance on a drained worker.
// It waits until the given time for the followers that have later cuts of them.
func (d *drain) losses(ctx context.Context, empty bool, until time.Time) (map[string]string, error) {
	var ids []string
	for _, residents := range d.residents {
		ids = slices.AppendSeq(ids, maps.Keys(residents))
	}
	lost := map[string]string{}
	for {
		undecided, err := d.readLosses(ctx, ids, empty, lost)
		if err != nil || len(undecided) == 0 || time.Now().After(until) {
			return lost, err
		}
		if err := timers.Sleep(ctx, again+time.Duration(len(undecided))*time.Millisecond); err != nil {
			return lost, err
		}
		ids = undecided
	}
}

// readLosses puts the losses of some residents in lost. It returns those whose heads may yet take a follower's cut.
func (d *drain) readLosses(ctx context.Context, ids []string, empty bool, lost map[string]string) (undecided []string, _ error) {
	views := map[string]placement.View{} // They come first, so that a head is no older than a decision.
	d.term.Read(func(s leader.State) {
		for _, id := range ids {
			views[id], _ = s.Actor(id)
		}
	})
	var mu sync.Mutex
	err := d.term.Heads.Each(ctx, ids, func(h heads.Head) error {
		losses := h.Losses
		if empty && h.Owner.Node != "" && !h.Unrun { // If that is a drained one, the actor waits for a worker, which will record the loss.
			losses = append(losses, h.Loss())
		}
		i := slices.IndexFunc(losses, func(l heads.Loss) bool {
			epoch, resided := d.residents[l.Node][h.ID]
			return resided && l.Epoch >= epoch
		})
		mu.Lock()
		defer mu.Unlock()
		switch name := h.Spec.Name; {
		case i < 0:
		case mayShrink(views[h.ID], h, losses[i]):
			undecided = append(undecided, h.ID)
			lost[name] = fmt.Sprintf("%s lost its instance on %s, and how far it goes back is not known yet: inspect it once it runs", name, losses[i].Node)
		default:
			lost[name] = describeLoss(name, losses[i])
		}
		return nil
	})
	return undecided, err
}

// mayShrink reports whether a follower's cut may yet make up for a part of the loss l. Precondition: h was read after v.
func mayShrink(v placement.View, h heads.Head, l heads.Loss) bool {
	return v.Undecided && h.LastHeard() == heads.Instance{Node: l.Node, Epoch: l.Epoch}
}
