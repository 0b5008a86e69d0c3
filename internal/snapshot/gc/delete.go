package gc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// DeletionTime is how long after the reading of a head a deletion may still be under way on its strength.
// It is a second defence, for the deletions that can have no guard: those that do not travel in a commit stream.
const DeletionTime = 5 * time.Second

var errUnwarranted = errors.New("the head has changed since the garbage was found")

// UnlessUnwarranted passes over a deletion that was given up because its [Warrant] no longer held.
func UnlessUnwarranted(err error) error {
	if errors.Is(err, errUnwarranted) {
		return nil
	}
	return err
}

// A Warrant allows the deletion of what one head did not reach, while the present head still bears that out.
type Warrant struct {
	gc    *Collector
	id    string
	Holds func(now heads.Head) bool

	mu   sync.Mutex
	read time.Time // when the last reading began that found it to hold
	// recovery was known to be over before that.
	recovery string
}

// Warrant returns one that holds while the head has had no recovery since h, and also is true of it.
func (c *Collector) Warrant(h heads.Head, also func(now heads.Head) bool) *Warrant {
	return &Warrant{gc: c, id: h.ID, Holds: func(now heads.Head) bool { return now.Recovery == h.Recovery && also(now) }}
}

// renew returns until when the warrant holds, and after which recovery, or errUnwarranted.
func (a *Warrant) renew(ctx context.Context) (_ time.Time, recovery string, _ error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	recovery = a.gc.recovery.Known()
	if began := time.Now(); began.Sub(a.read) > DeletionTime/5 || recovery != a.recovery {
		now, err := a.gc.heads.Read(ctx, a.id)
		if err != nil {
			return time.Time{}, "", err
		}
		if now.ETag == "" || !a.Holds(now.Head) {
			return time.Time{}, "", errUnwarranted
		}
		a.read, a.recovery = began, recovery
	}
	return a.read.Add(DeletionTime), recovery, nil
}

// Delete deletes objects, those of one group with one call.
func (c *Collector) Delete(ctx context.Context, warrant *Warrant, keys []string) error {
	byGroup := map[int][]string{}
	for _, key := range keys {
		group := c.store.Group(key)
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
			deletes.Go(func() error { return c.drop(ctx, warrant, some) })
		}
	}
	return deletes.Wait()
}

func (c *Collector) drop(ctx context.Context, warrant *Warrant, keys []string) error {
	until, recovery, err := warrant.renew(ctx)
	if err != nil {
		return err
	}
	limited, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	err = blob.Retry(limited, 0, func(ctx context.Context) error {
		_, err := c.store.Commit(ctx, blob.Commit{Drop: keys, Guard: c.recovery.Guard(keys[0], recovery)})
		return err
	})
	if !errors.Is(err, blob.ErrPrecondition) {
		return err
	}
	if last, err := c.recovery.Last(limited); err != nil || last == recovery {
		return cmp.Or(err, errUnwarranted) // A recovery is under way.
	}
	return c.drop(ctx, warrant, keys)
}
