package leader

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file looks in the store for what no record of the index answers for.

// straysAnyway is the rest between searches of all objects, which find an upload however late it has landed.
const straysAnyway = 6 * time.Hour

// collectStrays deletes the uploads that have landed after their actor's removal. Their worker does that too, if it lives
// long enough. So the actors that were lately removed are swept again whenever a lease has begun or ended.
func (r reconciler) collectStrays() {
	if chans.Await(r.t.ctx, r.t.usable) != nil {
		return
	}
	go r.searchAll()
	collector := r.t.config.Repo.GC
	for chans.Await(r.t.ctx, r.t.leasesChanged) == nil && timers.Sleep(r.t.ctx, gc.StrayTime) == nil {
		if err := r.search(collector.LatelyRemoved, nil); err != nil {
			slog.Warn("cannot look for what removed actors have left", "error", err)
			chans.Signal(r.t.leasesChanged)
		}
	}
}

// searchAll begins at once, as nothing is known of the removals before this term.
// It can take longer than a term, so it takes the IDs by their first digit in a random order, and a failure repeats only one such part.
func (r reconciler) searchAll() {
	var digits []int
	for wait := gc.StrayTime; timers.Sleep(r.t.ctx, wait) == nil; {
		if len(digits) == 0 {
			digits = rand.Perm(16)
		}
		wait = straysAnyway
		digits = slices.DeleteFunc(digits, func(digit int) bool {
			err := r.search(r.t.config.Repo.GC.Holders(r.t.ctx, fmt.Sprintf("%x", digit)), nil)
			if err != nil && wait == straysAnyway {
				slog.Warn("cannot look for what removed actors have left", "error", err)
				wait = time.Minute
			}
			return err == nil
		})
	}
}

// search takes each ID that the scheduler does not know. It frees a removed actor's storage, and returns once any other has its record.
// Every ID then goes to visit, unless that is nil.
func (r reconciler) search(ids iter.Seq2[string, error], visit func(id string) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for id, err := range ids {
		var known bool
		if r.t.look(func(now time.Duration) { _, known = r.t.sched.View(now, id) }); !known {
			group.Go(func() error {
				if err != nil {
					return err
				}
				if err := r.settleStray(id); err != nil || visit == nil {
					return err
				}
				return visit(id)
			})
		} else if visit != nil {
			group.Go(func() error { return visit(id) })
		}
	}
	return group.Wait()
}

func (r reconciler) settleStray(id string) error {
	ctx, cancel := context.WithTimeout(r.t.ctx, time.Minute)
	defer cancel()
	h, err := r.t.config.Repo.Heads.Get(ctx, id)
	if err == nil && h.State == heads.Removed {
		err = r.t.config.Repo.GC.Sweep(ctx, id)
	} else if err == nil {
		r.t.do(func(time.Duration) { r.t.sched.Discover(id) })
		err = h.Locked() // Such a one gets no record.
		for waits := true; waits && err == nil; err = timers.Sleep(ctx, 20*time.Millisecond) {
			r.t.look(func(time.Duration) { waits = r.t.sched.Unadopted(id) })
		}
	}
	if errors.Is(err, heads.ErrNotFound) || errors.Is(err, format.ErrCorrupt) { // That is for fsck.
		return nil
	}
	return err
}
