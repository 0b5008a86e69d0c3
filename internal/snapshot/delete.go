package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// DeletionTime is how long after the reading of a head a deletion may still be under way on its strength.
// It is a second defence, for the deletions that can have no guard: those that do not travel in a commit stream.
const DeletionTime = 5 * time.Second

var errUnwarranted = errors.New("the head has changed since the garbage was found")

func unlessUnwarranted(err error) error {
	if errors.Is(err, errUnwarranted) {
		return nil
	}
	return err
}

// A warrant allows the deletion of what one head did not reach, while the present head still bears that out.
type warrant struct {
	repo  *Repo
	id    string
	holds func(now Head) bool

	mu   sync.Mutex
	read time.Time // when the last reading began that found it to hold
	// recovery was known to be over before that.
	recovery string
}

func (r *Repo) warrant(h Head, also func(now Head) bool) *warrant {
	return &warrant{repo: r, id: h.ID, holds: func(now Head) bool { return now.Recovery == h.Recovery && also(now) }}
}

func (w *Writer) warrantLocked() *warrant { return w.repo.warrant(w.head.Head, w.owns) }

// renew returns until when the warrant holds, and after which recovery, or errUnwarranted.
func (a *warrant) renew(ctx context.Context) (_ time.Time, recovery string, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	recovery = a.repo.knownRecovery()
	if began := time.Now(); began.Sub(a.read) > DeletionTime/5 || recovery != a.recovery {
		now, err := a.repo.read(ctx, a.id)
		if err != nil {
			return time.Time{}, "", err
		}
		if now.etag == "" || !a.holds(now.Head) {
			return time.Time{}, "", errUnwarranted
		}
		a.read, a.recovery = began, recovery
	}
	return a.read.Add(DeletionTime), recovery, nil
}

// delete deletes objects, those of one group with one call.
func (r *Repo) delete(ctx context.Context, warrant *warrant, keys []string) error {
	byGroup := map[int][]string{}
	for _, key := range keys {
		group := r.store.Group(key)
		byGroup[group] = append(byGroup[group], key)
	}
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(8)
	for group, keys := range byGroup {
		together := blob.MaxDrop
		if group == blob.NoGroup {
			together = 1
		}
		for some := range slices.Chunk(keys, together) {
			deletes.Go(func() error { return r.drop(ctx, warrant, some) })
		}
	}
	return deletes.Wait()
}

func (r *Repo) drop(ctx context.Context, warrant *warrant, keys []string) error {
	until, recovery, err := warrant.renew(ctx)
	if err != nil {
		return err
	}
	limited, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	err = blob.Retry(limited, 0, func(ctx context.Context) error {
		_, err := r.store.Commit(ctx, blob.Commit{Drop: keys, Guard: r.guard(keys[0], recovery)})
		return err
	})
	if !errors.Is(err, blob.ErrPrecondition) {
		return err
	}
	if last, err := r.LastRecovery(limited); err != nil || last == recovery {
		return cmp.Or(err, errUnwarranted) // A recovery is under way.
	}
	return r.drop(ctx, warrant, keys)
}
