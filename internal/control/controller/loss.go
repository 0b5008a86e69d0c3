package controller

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot"
)

// A call that has taken less than prompt to reach the leader is judged by epochs alone.
const prompt = 100 * time.Millisecond

// A baseline says which of an actor's losses fall within a call: those of its epoch or a later one.
// A caller that had to try for a while may have missed the start of one, so for that time the losses' own times count too.
type baseline struct {
	epoch          uint64
	began, arrived time.Time
	// last, if not 0, is the last epoch that counts.
	last uint64
	// faults leaves out the rollbacks that users asked for.
	faults bool
}

func baselineAt(ctx context.Context, epoch uint64) baseline {
	return baseline{epoch: epoch, began: rpc.Began(ctx), arrived: time.Now()}
}

func (b baseline) delayed() bool { return b.arrived.Sub(b.began) >= prompt }

func (b baseline) covers(l snapshot.Loss) bool {
	if b.faults && l.Requested() || b.last != 0 && l.Epoch > b.last {
		return false
	}
	return l.Epoch >= b.epoch || b.delayed() && l.At.After(b.began) && l.At.Before(b.arrived)
}

// baselineOf returns the baseline of a call that arrives now. A failover that is under way falls within it.
func (t *term) baselineOf(ctx context.Context, id string) (baseline, error) {
	b := baselineAt(ctx, 0)
	var v placement.View
	t.look(func(now time.Duration) { v, _ = t.sched.View(now, id) })
	if b.epoch = v.Epoch; v.Address != "" {
		return b, nil
	}
	h, err := t.headOf(ctx, id)
	switch {
	case v.Phase == placement.Suspended:
		b.epoch = h.Epoch + 1
	case h.Abandoned && len(h.Losses) > 0:
		b.epoch = h.Losses[len(h.Losses)-1].Epoch
	case v.Epoch == 0:
		b.epoch = h.Epoch
	}
	return b, err
}

// baseline returns that of the call's first attempt, which must put it in its mark.
func (a *attempt) baseline(ctx context.Context, id string) (baseline, error) {
	if a.earlier != nil && a.earlier.Since != 0 {
		return baselineAt(ctx, a.earlier.Since), nil
	}
	return a.term.baselineOf(ctx, id)
}

// intact returns an error that says how far an actor went back, if it did within a call.
func (t *term) intact(ctx context.Context, id string, b baseline) error {
	h, err := t.headOf(ctx, id)
	if err != nil {
		return err
	}
	return b.check(h)
}

func (b baseline) check(h snapshot.Head) error {
	for _, l := range h.Losses {
		if b.covers(l) {
			return rpc.Errorf(connect.CodeAborted, "%s: check its state, and redo what is missing", describeLoss(h.Spec.Name, l))
		}
	}
	return nil
}

func describeLoss(name string, l snapshot.Loss) string {
	switch {
	case l.Requested():
		return fmt.Sprintf("%s was rolled back to generation %d by another call", name, l.Generation)
	case l.Generation == 0:
		return fmt.Sprintf("%s lost its instance on %s before it was ever saved, and starts again from scratch", name, l.Node)
	}
	return fmt.Sprintf("%s lost its instance on %s and was rolled back to generation %d, which undoes up to %v of work",
		name, l.Node, l.Generation, max(l.At.Sub(l.CutAt), 0).Round(100*time.Millisecond))
}

// strays remembers for a while, by worker, the actors whose heads this leader has read and found to name that worker.
// A drain that reaches a new leader late finds its residents here.
type strays map[string]*straysOfNode

type straysOfNode struct {
	last   time.Time
	actors map[string]stray
}

type stray struct {
	epoch uint64
	at    time.Time
	// taken says that at is when its successor ran, and not when its head was read.
	taken bool
}

// note takes the result of a command that has read a head, or taken it from its owner.
func (all strays) note(c placement.Command, r placement.Result) {
	node, seen := c.From.Node, stray{epoch: c.Epoch, at: time.Now(), taken: true}
	if r.Head != nil {
		node, seen.epoch, seen.taken = r.Head.Owner.Node, r.Head.Epoch, false
	}
	if node == "" || r.Head == nil && (c.Kind != placement.Start || r.Outcome != placement.Done) {
		return
	}
	of := all[node]
	if of == nil || time.Since(of.last) > patience {
		maps.DeleteFunc(all, func(_ string, s *straysOfNode) bool { return time.Since(s.last) > patience })
		of = &straysOfNode{actors: map[string]stray{}}
		all[node] = of
	}
	of.last, of.actors[c.ID] = seen.at, seen
}

// since gives the actors that were found to be a worker's after some time, and the epochs that they had there.
func (all strays) since(node string, began time.Time) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for id, s := range cmp.Or(all[node], &straysOfNode{}).actors {
			if s.at.After(began) && !yield(id, s.epoch) {
				return
			}
		}
	}
}
