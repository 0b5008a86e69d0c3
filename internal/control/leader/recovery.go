package leader

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file makes what the leader remembers agree with the store again, once a recovery or a backup has taken back some of its writes.

const recoveryPoll = 3 * time.Second

// followRecoveries calls reread and goes over all heads after each recovery.
func (r reconciler) followRecoveries(reread func(context.Context) error) {
	if chans.Await(r.t.ctx, r.t.usable) != nil {
		return
	}
	for rest := recoveryPoll; timers.Sleep(r.t.ctx, rest) == nil; {
		began := time.Now()
		ctx, cancel := context.WithTimeout(r.t.ctx, storeTimeout)
		last, err := r.t.config.Repo.Recovery.Last(ctx)
		cancel()
		if rest = recoveryPoll; err != nil || last == *r.t.Heads.followed.Load() {
			continue
		}
		if err := errors.Join(reread(r.t.ctx), r.search(r.t.config.Repo.Heads.IDs(r.t.ctx), r.mend)); err != nil {
			slog.Warn("cannot look for what a recovery has taken back", "error", err)
			rest += time.Since(began)
			continue
		}
		r.t.Heads.followed.Store(&last)
		r.t.do(func(time.Duration) { r.t.queueLocked(index.PutRecovery(last)) })
	}
}

// mend compares an actor's record with its head. What was wished for it stands, and what it has reached is as the head says.
func (r reconciler) mend(id string) error {
	ctx, cancel := context.WithTimeout(r.t.ctx, time.Minute)
	defer cancel()
	h, err := r.t.Heads.mendSpec(ctx, id)
	if errors.Is(err, heads.ErrNotFound) || errors.Is(err, format.ErrCorrupt) { // That is for fsck.
		return nil
	} else if err != nil {
		return err
	}
	var known bool
	r.t.do(func(now time.Duration) {
		r.t.sched.Recovered(id, phases[h.State])
		_, known = r.t.sched.View(now, id)
	})
	if !known && h.State != heads.Removed {
		return fmt.Errorf("%s has come back as its removal ended", id) // The next search adopts it.
	}
	return nil
}

// mendSpec reads a head, once it and the actor's record have its [Heads.Spec].
func (hs *Heads) mendSpec(ctx context.Context, id string) (heads.Head, error) {
	end, err := hs.turns.Lock(ctx, id)
	if err != nil {
		return heads.Head{}, err
	}
	defer end()
	h, err := hs.Stored(ctx, id)
	if err == nil && hs.lacksUpdate(h) {
		h, err = hs.t.config.Repo.Heads.Respec(ctx, id, func(h heads.Head) (spec.Actor, error) {
			return hs.Spec(h), hs.t.Sync(ctx) // A leader that has been replaced must not undo its successor's update.
		})
		go hs.applyLimits(id) // A swap that has failed may have landed.
	}
	hs.t.Update(func(tx Tx) {
		if err == nil && h.State == heads.Suspended { // No instance will date the recovery's loss.
			tx.NoteRest(id, h.Epoch)
		}
		if v, _ := tx.Actor(id); err == nil && v.Spec.Shared && !h.Spec.Shared {
			slog.Warn("a recovery has taken back the sharing of an actor", "name", v.Spec.Name)
			v.Spec.Shared = false
			tx.Respec(id, v.Spec)
		}
	})
	return h, err
}

// applyLimits has an actor's instance, if any, read its limits again. It may have moved, or its worker restarted, while its head had older ones.
func (hs *Heads) applyLimits(id string) {
	ctx, cancel := context.WithTimeout(hs.t.ctx, time.Minute)
	defer cancel()
	_ = retry.Do(ctx, again, 5*time.Second, func() error { // Otherwise its next commit tells it.
		v, err := hs.t.Watch(ctx, id, Settled)
		if err != nil {
			return retry.Stop(err)
		} else if v.Address == "" {
			return nil
		}
		if h, err := hs.Stored(ctx, id); err != nil || hs.lacksUpdate(h) { // The next swap comes here again.
			return err
		}
		_, err = hs.t.config.Clients.Worker(v.Address).Resize(ctx, connect.NewRequest(&v1.ResizeRequest{Id: id}))
		return err
	})
}

func (hs *Heads) lacksUpdate(h heads.Head) bool {
	return hs.unfollowed(h) && h.State != heads.Removed && !storedAlike(h.Spec, hs.Spec(h))
}

// unfollowed reports whether a head has the mark of a recovery that the leader has yet to go over.
func (hs *Heads) unfollowed(h heads.Head) bool {
	return h.Recovery != "" && h.Recovery != *hs.followed.Load()
}

// storedAlike compares whole specs, as a head would hold them.
func storedAlike(a, b spec.Actor) bool {
	first, _ := json.Marshal(a) // Both have been stored as JSON.
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}
