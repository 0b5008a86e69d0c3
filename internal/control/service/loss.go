package service

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A failover's last slack, in which the actor already runs again or is about to, is no part of it.
const slack = 100 * time.Millisecond

// A baseline says which of an actor's losses fall within a call: those of its epoch or a later one.
type baseline struct {
	epoch uint64
	// last, if not 0, is the last epoch that counts.
	last uint64
	// faults leaves out the rollbacks that users asked for.
	faults bool
}

func (b baseline) covers(l heads.Loss) bool {
	return l.Epoch >= b.epoch && (b.last == 0 || l.Epoch <= b.last) && (!b.faults || !l.Requested())
}

// A lossFinder tells which of an actor's losses of work a call must report.
type lossFinder struct {
	term      *leader.Term
	describer describeService
}

// baseline returns that of the call's first attempt, which must put it in its mark.
func (svc lossFinder) baseline(ctx context.Context, a *request.Attempt, id string, faults bool) (baseline, error) {
	if a.Earlier != nil && a.Earlier.Since != 0 {
		return baseline{epoch: a.Earlier.Since, faults: faults}, nil
	}
	return svc.baselineOf(ctx, id, faults)
}

// baselineOf pins the epoch that an actor had when the call began. A failover that was under way then falls within the call.
func (svc lossFinder) baselineOf(ctx context.Context, id string, faults bool) (baseline, error) {
	began := request.StartOf(ctx)
	var v placement.View
	var known uint64
	svc.term.Read(func(s leader.State) {
		v, _ = s.Actor(id)
		known = s.EpochAt(id, began.Earliest.Add(slack))
	})
	b := baseline{epoch: v.Epoch, faults: faults}
	if v.Address != "" && known >= v.Epoch {
		return b, nil
	}
	h, err := svc.term.Heads.Get(ctx, id)
	if err != nil {
		return b, err
	}
	switch {
	case v.Address != "":
	case v.Phase == placement.Suspended:
		b.epoch = h.Epoch + 1
		if v.Epoch == 0 { // It has rested since before this term.
			svc.term.Update(func(tx leader.Tx) { tx.NoteRest(id, b.epoch) })
		}
	case h.Abandoned && len(h.Losses) > 0:
		b.epoch = h.Losses[len(h.Losses)-1].Epoch
	case v.Epoch == 0:
		b.epoch = h.Epoch
	}
	missed, err := svc.firstLoss(ctx, h, func(l heads.Loss) bool { return l.Epoch < b.epoch && (!faults || !l.Requested()) })
	if missed != nil {
		b.epoch = missed.Epoch
	}
	return b, err
}

// firstLoss returns the first of the losses in h that count and that are not known to have been over when the call began, or nil.
// It fails if a repetition of the call could tell.
func (svc lossFinder) firstLoss(ctx context.Context, h heads.Head, counts func(heads.Loss) bool) (*heads.Loss, error) {
	began := request.StartOf(ctx)
	var v placement.View
	var early, late uint64
	var wishesPrecede bool
	svc.term.Read(func(s leader.State) {
		v, _ = s.Actor(h.ID)
		early, late = s.EpochAt(h.ID, began.Earliest.Add(slack)), s.EpochAt(h.ID, began.Latest.Add(slack))
		wishesPrecede = len(h.Wishes) > 0 && s.GrantedBy(h.ID, h.Wishes[len(h.Wishes)-1].ID, began.Earliest)
	})
	if n := len(h.Wishes); n > 0 && !wishesPrecede && began.Earliest.Before(svc.term.WatchedFrom()) {
		age, sameBoot := h.Wishes[n-1].Granted.Age() // Another boot may be another machine's, and then tells nothing.
		wishesPrecede = sameBoot && age > time.Since(began.Earliest) && h.Wishes[n-1].Epoch >= lastRequested(h)
	}
	var doubtful *heads.Loss
	for i, l := range h.Losses {
		if l.Epoch < early || l.Requested() && wishesPrecede || !counts(l) {
			continue
		}
		if h.Abandoned && i == len(h.Losses)-1 && v.Address == "" && v.Phase == placement.Running { // It is not over yet.
			return &l, nil
		}
		// Neither is ever more than the time since the loss, on any machine's clock.
		age := h.RanSince(l)
		if v.Address != "" && age < time.Since(began.Earliest) {
			if a := svc.describer.describe(ctx, v)[0]; a.Epoch > l.Epoch {
				age = max(age, a.Usage.GetUptime().AsDuration())
			}
		}
		over := time.Now().Add(-age - slack)
		if l.Epoch >= late && over.After(began.Latest) {
			return &l, nil
		}
		if doubtful == nil && over.After(began.Earliest) {
			doubtful = &l
		}
	}
	if doubtful == nil {
		return nil, nil
	}
	began.Reconnect()
	return doubtful, began.Narrow()
}

// lastRequested returns the epoch that the last rollback or restart has ended. A leader of version 5 adds no wish for that.
func lastRequested(h heads.Head) (epoch uint64) {
	for _, l := range h.Losses {
		if l.Requested() {
			epoch = l.Epoch
		}
	}
	return epoch
}

// intact returns an error that says how far an actor went back, if it did within a call.
func (svc lossFinder) intact(ctx context.Context, id string, b baseline) error {
	h, err := svc.term.Heads.Get(ctx, id)
	if err != nil {
		return err
	}
	return b.check(ctx, h)
}

func (b baseline) check(ctx context.Context, h heads.Head) error {
	for _, l := range h.Losses {
		if b.covers(l) {
			request.StartOf(ctx).Reconnect() // So its caller hears of it once.
			return rpc.Errorf(connect.CodeAborted, "%s: check its state, and redo what is missing", describeLoss(h.Spec.Name, l))
		}
	}
	return nil
}

// describeLoss gives no length of time: the cut and the loss are dated by different machines.
func describeLoss(name string, l heads.Loss) string {
	switch {
	case l.Requested():
		return fmt.Sprintf("%s was rolled back to generation %d by another call", name, l.Generation)
	case l.Files != 0 && l.Files == l.Generation:
		return fmt.Sprintf("%s lost its processes on %s before they were ever saved, and starts again on its last files", name, l.Node)
	case l.Generation == 0:
		return fmt.Sprintf("%s lost its instance on %s before it was ever saved, and starts again from scratch", name, l.Node)
	}
	return fmt.Sprintf("%s lost its instance on %s and was rolled back to generation %d, which undoes all that it did after %s%s",
		name, l.Node, l.Generation, l.CutAt.UTC().Format(time.RFC3339), l.DescribeFiles())
}
