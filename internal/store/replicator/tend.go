package replicator

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	maxRepairs = 16
	// restPerFile keeps the audits of a large group to a small share of the time.
	restPerFile = 10 * time.Millisecond
	// scrubRate is how many bytes a second the routine scrub reads.
	scrubRate = 32 << 20
)

// tend audits and repairs one group.
func (k *Keeper) tend(ctx context.Context, group int) {
	orphans := map[catalog.Ticket]time.Time{}
	var nextAudit time.Time
	var wake <-chan struct{}
	k.Ledger.with(group, func(a *account) { wake = a.wake })
	retry, absent := time.Second, k.Pace.Audit
	// The pause lets copies arrive that were still on their way.
	for timers.Sleep(ctx, 50*time.Millisecond) == nil {
		if _, audited := k.Ledger.Missing(group); !audited || time.Now().After(nextAudit) {
			files, err := k.audit(ctx, group, orphans)
			if err != nil && ctx.Err() == nil {
				k.Log.Warn("audit failed", "group", group, "err", err)
			}
			nextAudit = time.Now().Add(max(k.Pace.Audit, min(time.Duration(files)*restPerFile, time.Hour)))
			if k.Host.Replica(group) == 0 { // Most groups of a large store are others'.
				if absent *= 2; files > 0 || err != nil {
					absent = k.Pace.Audit
				}
				absent = min(absent, time.Hour)
				nextAudit = time.Now().Add(absent)
			} else if absent = k.Pace.Audit; !audited && len(orphans) > 0 { // A start brings back the deleted blobs of segments, which hold on to room.
				nextAudit = time.Now().Add(min(k.Pace.Audit, 2*linger))
			}
		}
		wait := time.Until(nextAudit)
		if k.repair(ctx, group) {
			retry = time.Second
		} else {
			wait, retry = min(wait, retry), min(retry+retry/4, 10*time.Second)
		}
		k.noteIndependent(group)
		select {
		case <-ctx.Done():
		case <-wake:
		case <-time.After(wait):
		}
	}
}

// audit books the blobs that a group's catalog has and its directory lacks, and deletes
// those that the catalog will never have. It returns the number of files.
// Orphans holds when each doubtful file was first seen.
func (k *Keeper) audit(ctx context.Context, group int, orphans map[catalog.Ticket]time.Time) (int, error) {
	var epoch int
	var arbiter bool
	k.Ledger.with(group, func(a *account) {
		if epoch, arbiter = a.epoch, k.Store.Arbiter(group) == k.Node; arbiter {
			clear(a.wanted)
			a.arbiter, a.lacking = true, 0
		}
	})
	// Listing comes first: no file in the list can belong to a replica that is created later.
	files, err := k.BlobDir.List(group)
	if err != nil {
		return 0, err
	}
	if k.Host.Report(group).Replica == 0 {
		k.Ledger.with(group, func(a *account) { clear(a.wanted); a.lacking = 0 })
		if len(files) > 0 && k.Store.Excused(group, 0) {
			for blob := range files {
				k.remove(group, blob)
			}
		}
		return len(files), nil
	}
	var at groups.Position
	var void, spare []catalog.Ticket
	doubtful := map[catalog.Ticket]time.Time{}
	err = k.Host.View(group, func(v catalog.View) error {
		extents, err := v.Extents()
		if err == nil {
			_, err = record.Load(v.Reader, v.Space.Position(), &at)
		}
		if err != nil {
			return err
		}
		for blob := range files {
			doubtful[blob] = cmp.Or(orphans[blob], time.Now())
		}
		for _, e := range extents {
			if arbiter {
				if files[e.Blob] > 0 {
					spare = append(spare, e.Blob)
				}
			} else if files[e.Blob] != blobdir.Framed(e.Size) && !k.BlobDir.Has(k.filedUnder(group, e), e) {
				k.Ledger.report(group, want{Extent: e})
			}
			delete(doubtful, e.Blob)
		}
		for blob, since := range doubtful {
			if isVoid, err := v.Void(blob); err != nil {
				return err
			} else if isVoid && time.Since(since) > linger {
				void = append(void, blob)
				delete(doubtful, blob)
			}
		}
		return nil
	})
	if errors.Is(err, catalog.ErrUnavailable) {
		return 0, nil // the replica has no state yet; getting one resets its account
	} else if err != nil {
		return 0, err
	}
	k.Ledger.with(group, func(a *account) { a.audited = a.epoch == epoch && !arbiter })
	if len(spare) > 0 && k.Store.Excused(group, at.Index) {
		void = append(void, spare...)
	}
	for _, blob := range void {
		k.remove(group, blob)
	}
	clear(orphans)
	maps.Copy(orphans, doubtful)
	return len(files), k.Fence(ctx, group, orphans)
}

// Fence makes old orphans void, so that the next audit may delete them. Age only picks
// them: an upload that is merely slow is then refused, not committed without its data.
func (k *Keeper) Fence(ctx context.Context, group int, orphans map[catalog.Ticket]time.Time) error {
	newest := map[roster.NodeID]catalog.Ticket{}
	for blob, since := range orphans {
		if time.Since(since) > k.Pace.Orphan && blob.Compare(newest[blob.Node]) > 0 {
			newest[blob.Node] = blob
		}
	}
	for _, blob := range newest {
		if err := k.Commit(ctx, group, catalog.Command{Op: catalog.Fence, Blob: blob}); err != nil {
			return err
		}
	}
	return nil
}

// repair fetches the blobs that a group lacks, and reports whether it got them all.
func (k *Keeper) repair(ctx context.Context, group int) bool {
	var wg sync.WaitGroup
	var mu sync.Mutex
	var failure error
	lost := map[catalog.Ticket]bool{}
	for _, w := range k.Ledger.wants(group) {
		if k.repairs.Acquire(ctx, 1) != nil {
			break
		}
		wg.Go(func() {
			defer k.repairs.Release(1)
			err := k.restore(ctx, group, w)
			if err == nil {
				k.Ledger.settle(group, w)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if failure = err; errors.Is(err, errLost) {
				lost[w.Blob] = true
			}
		})
	}
	wg.Wait()
	if len(lost) > 0 {
		failure = errors.Join(failure, k.Lost(ctx, group, lost))
	}
	if failure != nil && ctx.Err() == nil {
		missing, _ := k.Ledger.Missing(group)
		k.Log.Warn("cannot repair yet", "group", group, "missing", missing, "err", failure)
	}
	return failure == nil
}

// Lacks reports whether the node has no copy of a blob, or a damaged one that the others' blocks do not make whole.
func (k *Keeper) Lacks(ctx context.Context, group int, e catalog.Extent) bool {
	var damaged bool
	if k.Ledger.with(group, func(a *account) { damaged = a.wanted[e.Blob].damaged }); damaged {
		return k.gather(ctx, group, blobdir.Whole(e), func([]byte) error { return nil }) != nil
	}
	return !k.BlobDir.Has(group, e)
}

// Owed returns how much of the directory's room will go to copies that it lacks.
func (k *Keeper) Owed() int64 { return max(0, k.Ledger.lacking()-k.fetching.Load()) }

func (k *Keeper) restore(ctx context.Context, group int, w want) error {
	if !w.damaged && k.BlobDir.Has(k.filedUnder(group, w.Extent), w.Extent) {
		return nil
	}
	var needed bool
	err := k.Host.View(group, func(v catalog.View) (err error) {
		needed, err = v.Needs(w.Blob)
		return err
	})
	if errors.Is(err, catalog.ErrUnavailable) {
		return nil // without a state it needs nothing, and with one it is audited
	} else if !needed || err != nil {
		return err
	}
	why := blobdir.Repair
	if !w.damaged {
		why = k.purpose(group, why)
	}
	if err = k.fetch(ctx, group, w, why); errors.Is(err, catalog.ErrFull) && k.inherits(group, w) {
		return k.takeOver(ctx, group, w)
	}
	return err
}

func (k *Keeper) fetch(ctx context.Context, group int, w want, why blobdir.Purpose) error {
	return k.BlobDir.Write(group, w.Extent, why, func(emit func([]byte) error) error {
		k.fetching.Add(w.room())
		defer k.fetching.Add(-w.room())
		return k.gather(ctx, group, blobdir.Whole(w.Extent), emit)
	})
}

// ScrubForever runs a scrub at the routine pace until ctx ends.
func ScrubForever(ctx context.Context, pace Pace, log *slog.Logger, scrub func(context.Context, *rate.Limiter) (int, error)) {
	limit := rate.NewLimiter(scrubRate, MaxBlob)
	// A node that restarts often must still scrub, so the first pass comes early.
	for wait := min(time.Minute, pace.Scrub); timers.Sleep(ctx, wait) == nil; wait = pace.Scrub {
		if _, err := scrub(ctx, limit); err != nil && ctx.Err() == nil {
			log.Warn("scrub failed", "err", err)
		}
	}
}

// Scrub verifies every blob on the blob directory that an object holds, books the repair of the
// damaged ones and returns their number.
func (k *Keeper) Scrub(ctx context.Context, limit *rate.Limiter) (damaged int, err error) {
	for _, group := range k.Host.Groups() {
		var extents []catalog.Extent
		err := k.Host.View(group, func(v catalog.View) (err error) {
			extents, err = v.Extents()
			return err
		})
		if err != nil && !errors.Is(err, catalog.ErrUnavailable) {
			return damaged, err
		}
		for _, e := range extents {
			if err := limit.WaitN(ctx, int(e.Size)); err != nil {
				return damaged, err
			}
			if k.isDamaged(group, e) {
				damaged++
			}
		}
	}
	return damaged, nil
}

// isDamaged reads a blob. One that has no file is damaged, unless it is on its way or has been dropped meanwhile.
func (k *Keeper) isDamaged(group int, e catalog.Extent) bool {
	var awaited, needed bool
	k.Ledger.with(group, func(a *account) { _, awaited = a.wanted[e.Blob]; awaited = awaited || !a.audited })
	span := blobdir.Whole(e)
	if err := k.readBlobDir(group, &span, func([]byte) error { return nil }); !errors.Is(err, fs.ErrNotExist) {
		return err != nil
	}
	err := k.Host.View(group, func(v catalog.View) (err error) {
		needed, err = v.Needs(e.Blob)
		return err
	})
	return err == nil && needed && !awaited
}
