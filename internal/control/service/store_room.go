package service

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

const shedEvery = 2 * time.Second

// A roomKeeper keeps a store that is short of room working.
type roomKeeper struct {
	term   *leader.Term
	config Config
	usage  *usageMeter
}

// checkStoreRoom refuses a new actor while the running ones need the store's last room.
func (svc roomKeeper) checkStoreRoom(ctx context.Context) error {
	if svc.config.Repo.Room(ctx) >= blob.Scarce {
		return rpc.Errorf(connect.CodeResourceExhausted, "the store is nearly full, and takes no new actor: remove actors, or add store nodes")
	}
	return nil
}

// measureStore keeps telling the workers how full another maker's service is, if its size is known.
func (svc roomKeeper) measureStore() {
	if svc.config.StoreSize == 0 {
		if !svc.config.OwnStore { // It may have had one.
			_ = retry.Do(svc.term.Context(), time.Second, time.Minute, func() error { return svc.config.Store.Delete(svc.term.Context(), blob.UsageKey) })
		}
		return
	}
	for svc.term.Context().Err() == nil {
		began := time.Now()
		err := request.WhileStoreAnswers(svc.term.Context(), func(ctx context.Context) error { return blob.Measure(ctx, svc.config.Store, svc.config.StoreSize) })
		if err != nil && svc.term.Context().Err() == nil {
			slog.Warn("cannot measure the store", "error", err)
		}
		_ = timers.Sleep(svc.term.Context(), shedEvery+4*time.Since(began))
	}
}

// shedHistory retires the unnamed history of actors that run nowhere, while the store is short of room.
func (svc roomKeeper) shedHistory() {
	var done *sync.Map // the epoch at which each actor was shed in this shortage
	for timers.Sleep(svc.term.Context(), shedEvery) == nil {
		if svc.config.Repo.Room(svc.term.Context()) < blob.Short {
			done = nil
			continue
		}
		if done == nil {
			done = &sync.Map{}
			slog.Warn("the store is short of room, so actors keep no unnamed history: remove actors, or add store nodes")
		}
		var group errgroup.Group
		group.SetLimit(16)
		for v := range svc.resting {
			if epoch, _ := done.Load(v.ID); epoch == v.Epoch {
				continue
			}
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(svc.term.Context(), time.Minute)
				defer cancel()
				finished, err := svc.config.Repo.GC.Shed(ctx, v.ID)
				if finished {
					done.Store(v.ID, v.Epoch)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil && svc.term.Context().Err() == nil {
			slog.Warn("cannot retire history", "error", err)
		}
	}
}

// resting yields the actors that no worker runs, and that no request is busy with.
func (svc roomKeeper) resting(yield func(placement.View) bool) {
	for after, more := "", true; more; {
		var views []placement.View
		svc.term.Read(func(s leader.State) {
			page := s.Page(after, 1000)
			for _, id := range page {
				v, ok := s.Actor(id)
				if after = max(after, v.Spec.Name); ok && v.Node == "" && !v.Busy && v.State != placement.StateRemoving {
					views = append(views, v)
				}
			}
			more = len(page) == 1000
		})
		for _, v := range views {
			if !yield(v) {
				return
			}
		}
	}
}
