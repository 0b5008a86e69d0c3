package shards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/catalog"
)

// This file has a holder compare its shards with what each group has recorded for it.

const (
	auditsAtOnce = 8
	// A round of routine audits takes one [replicator.Pace.Audit] for each groupsPerPace groups, and restPerShard for each shard in one, up to an hour.
	groupsPerPace = 24
	restPerShard  = 10 * time.Millisecond
	// mendsAtOnce bounds the missing shards that wait for a turn or for the disk.
	mendsAtOnce = 32
	// mostMends bounds the stripes that one audit brings into memory.
	mostMends = 1024
	// manyMends can keep a slow node from being ready for long enough that its log should say why.
	manyMends = 32
)

// books record where the node's shards may differ from the groups' records.
type books struct {
	mu       sync.Mutex
	accounts map[int]*account
	wake     chan struct{}
	damaged  sync.Map // the tickets of such shards
	// vanished is what [blobdir.Shards.Vanished] was when all groups were last doubted for that.
	vanished int
}

type account struct {
	// doubts counts the reasons to audit the group, and cleared is what that was before the last audit which left nothing missing.
	doubts, cleared int
	due             time.Time
	missing         int
	owed            int64
	// orphans has when each shard that may yet be committed was first seen.
	orphans map[catalog.Ticket]time.Time
}

func (b *books) with(group int, f func(*account)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.accounts[group] == nil {
		b.accounts[group] = &account{doubts: 1}
	}
	f(b.accounts[group])
}

func (b *books) doubt(group int) {
	b.with(group, func(a *account) { a.doubts++ })
	chans.Signal(b.wake)
}

func (b *books) noteDamage(group int, blob catalog.Ticket) (news bool) {
	_, known := b.damaged.LoadOrStore(blob, true)
	if !known {
		b.doubt(group)
	}
	return !known
}

// Missing returns how many shards the node is known to lack or hold damaged.
func (k *Keeper) Missing() int {
	missing, _ := k.books.totals()
	return missing
}

// Owed returns how much of the directory's room will go to those.
func (k *Keeper) Owed() int64 {
	_, owed := k.books.totals()
	return owed
}

func (b *books) totals() (missing int, owed int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, a := range b.accounts {
		missing, owed = missing+a.missing, owed+a.owed
	}
	return missing, owed
}

// noteVanished doubts every group if a file of shards has been found missing, since a file has those of any.
func (k *Keeper) noteVanished() {
	count, b := k.disk.Vanished(), &k.books
	b.mu.Lock()
	defer b.mu.Unlock()
	if count > b.vanished {
		b.vanished = count
		for _, a := range b.accounts {
			a.doubts++
		}
		chans.Signal(b.wake)
	}
}

func (k *Keeper) checkBooks() (err error) {
	k.noteVanished()
	if missing := k.Missing(); missing > 0 {
		return fmt.Errorf("%d shards missing", missing)
	}
	for group := range k.View.Groups() {
		k.books.with(group, func(a *account) {
			if a.doubts != a.cleared {
				err = errors.New("shards not checked yet")
			}
		})
	}
	return err
}

// good reports whether the node has a shard, and knows of no damage to it.
func (k *Keeper) good(bin int, blob catalog.Ticket) bool {
	_, damaged := k.books.damaged.Load(blob)
	return !damaged && k.disk.HasWhole(bin, blob)
}

// tend audits the groups that are due or in doubt, and rebuilds what they show to be missing.
func (k *Keeper) tend(ctx context.Context) {
	const firstRetry, lastRetry = 250 * time.Millisecond, 10 * time.Second
	for retry := firstRetry; timers.Sleep(ctx, 50*time.Millisecond) == nil; {
		wait := k.Pace.Audit / 4
		if err := k.mend(ctx); err == nil {
			retry = firstRetry
		} else if wait, retry = min(retry, k.Pace.Audit), min(retry+retry/2, lastRetry); wait >= time.Second && ctx.Err() == nil {
			k.Local.Log.Warn("cannot check or rebuild all shards yet", "missing", k.Missing(), "err", err)
		}
		select {
		case <-ctx.Done():
		case <-k.books.wake:
		case <-time.After(wait):
		}
	}
}

func (k *Keeper) mend(ctx context.Context) error {
	if !k.inUse() {
		return nil
	}
	var due []int
	for group := range k.View.Groups() {
		k.books.with(group, func(a *account) {
			if a.doubts != a.cleared || a.missing > 0 || time.Now().After(a.due) {
				due = append(due, group)
			}
		})
	}
	if len(due) == 0 {
		return nil
	}
	if err := k.disk.ForgetLost(); err != nil {
		return err
	}
	k.noteVanished()
	found := make([][]job, k.View.Groups())
	unaudited := each(ctx, due, auditsAtOnce, func(group int) (err error) {
		found[group], err = k.audit(ctx, group)
		return err
	})
	jobs := slices.Concat(found...)
	if k.endangeredFirst(jobs); len(jobs) >= manyMends {
		k.Local.Log.Info("rebuilding shards that this node has missed or lost", "missing", k.Missing())
	}
	return cmp.Or(each(ctx, jobs, mendsAtOnce, func(j job) error {
		if _, err := k.rebuild(ctx, j); err != nil {
			return err
		}
		k.books.damaged.Delete(j.Blob)
		k.books.with(j.Group, func(a *account) {
			a.owed -= a.owed / int64(a.missing)
			a.missing--
			a.doubts++
		})
		chans.Signal(k.books.wake)
		return nil
	}), unaudited)
}

// audit deletes the shards of a group that can never be this node's, and returns jobs for those that it lacks.
func (k *Keeper) audit(ctx context.Context, group int) (jobs []job, _ error) {
	var was account
	k.books.with(group, func(a *account) { was = *a })
	if was.due.IsZero() { // So the group soon hears from this run, which voids the plans of earlier ones.
		k.Catalog.Release(group, k.Catalog.Reserve(group, 1))
	}
	r := k.View.Roster()
	mine, err := k.Catalog.Shards(ctx, group, catalog.ShardQuery{Holder: k.Local.Self.Name})
	if err != nil {
		return nil, err
	}
	unlisted := map[catalog.Ticket]int{} // their bins
	for bin := group; bin < k.bins(); bin += len(r.Placement) {
		for _, e := range k.disk.List(bin) {
			unlisted[e.Blob] = bin
		}
	}
	var lacking []catalog.Ticket
	for _, h := range mine.Holdings {
		if !k.good(unlisted[h.Blob], h.Blob) {
			lacking = append(lacking, h.Stripe)
		}
		delete(unlisted, h.Blob)
	}
	var unsure error // Repair goes on without that.
	if len(unlisted) > 0 || r.Splitting {
		if unsure = k.checkUnsplit(ctx, r); unsure != nil {
			clear(unlisted)
		}
	}
	orphans := map[catalog.Ticket]time.Time{}
	for blob, bin := range unlisted {
		if mine.Void(blob) {
			k.remove(bin, blob)
		} else {
			orphans[blob] = cmp.Or(was.orphans[blob], time.Now())
		}
	}
	asked, size := min(len(lacking), mostMends), int64(0)
	if asked > 0 {
		report, err := k.Catalog.Shards(ctx, group, catalog.ShardQuery{Stripes: lacking[:asked]})
		if err != nil {
			return nil, err
		}
		for _, s := range report.Stripes {
			if i := slices.IndexFunc(s.Shards, k.holds); i >= 0 && !k.good(k.Bin(s.Key), s.Shards[i].Blob) {
				jobs, size = append(jobs, job{group, s, i, s.Shards[i].Blob, k.Local.Self.ID}), size+s.Extent(i).Size
			}
		}
	}
	rest := max(k.Pace.Audit*time.Duration(max(1, k.View.Groups()/groupsPerPace)), min(time.Duration(len(mine.Holdings))*restPerShard, time.Hour))
	k.books.with(group, func(a *account) {
		a.due, a.orphans = time.Now().Add(rest), orphans
		a.missing = len(jobs) + len(lacking) - asked
		if a.owed = size * int64(a.missing) / int64(max(1, len(jobs))); a.missing == 0 {
			a.cleared = was.doubts
		}
		if unsure != nil {
			a.doubts++
		}
	})
	return jobs, cmp.Or(unsure, k.copies.Fence(ctx, group, orphans))
}

func (k *Keeper) holds(shard catalog.Shard) bool { return shard.Holder == k.Local.Self.Name }

func (k *Keeper) remove(bin int, blob catalog.Ticket) {
	k.disk.Remove(bin, blob)
	k.books.damaged.Delete(blob)
}
