package heads

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A Table is the heads in one bucket. Goroutines may share it.
type Table struct {
	store blob.Store
	packs *packstore.Store
}

// New returns the heads whose generations are in packs.
func New(packs *packstore.Store) *Table { return &Table{store: packs.Bucket(), packs: packs} }

// IsDamage tells what is wrong with stored data from a store that cannot be asked.
func IsDamage(err error) bool {
	return packstore.Lost(err) || errors.Is(err, ErrNotFound)
}

var (
	// ErrNotFound means that there is no such actor, kept generation or image.
	ErrNotFound = errors.New("not found")
	// ErrExists means that the ID has a head already.
	ErrExists = errors.New("the actor exists already")
	// ErrFenced means that the head has another owner or epoch than the caller thought. Stop.
	ErrFenced = errors.New("fenced: the actor has another owner")
	// ErrNotCommitted means that the store did not take a deferred upload. As after a failed upload, nothing has changed.
	ErrNotCommitted = errors.New("not stored")
)

// A Tagged is a head and its tag in the store. An empty tag means that there is no head.
type Tagged struct {
	Head
	ETag string
}

// Get returns an actor's head, or [ErrNotFound].
func (t *Table) Get(ctx context.Context, id string) (Head, error) {
	h, err := t.Existing(ctx, id)
	return h.Head, err
}

// Existing is [Table.Get], with the tag that a swap needs.
func (t *Table) Existing(ctx context.Context, id string) (Tagged, error) {
	h, err := t.Read(ctx, id)
	if err == nil && h.ETag == "" {
		err = fmt.Errorf("actor %s: %w", id, ErrNotFound)
	}
	return h, err
}

// Read is [Table.Existing], but gives a missing head as one with only its ID and no tag.
func (t *Table) Read(ctx context.Context, id string) (h Tagged, err error) {
	err = blob.Retry(ctx, 0, func(ctx context.Context) error {
		data, etag, err := t.store.Get(ctx, format.HeadPrefix+id)
		if err != nil {
			return err
		}
		if h.Head, err = decodeHead(data); err == nil && h.ID != id { // An edit of it would go to that other actor.
			err = fmt.Errorf("%w: the head of %s is that of %q", format.ErrCorrupt, id, h.ID)
		}
		h.ETag = etag
		return err
	})
	if errors.Is(err, blob.ErrNotFound) {
		return Tagged{Head: Head{ID: id}}, nil
	}
	if err == nil {
		h.unlock(t.packs.Keys())
	}
	return h, err
}

// IDs yields the ID of every head, tombstones included, and stops after an error.
func (t *Table) IDs(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for o, err := range t.store.List(ctx, format.HeadPrefix) {
			if !yield(strings.TrimPrefix(o.Key, format.HeadPrefix), err) {
				return
			}
		}
	}
}

// ErrDone is how an edit says that the head already is as it should be.
var ErrDone = errors.New("done")

// An Edit changes a copy of the current head, or returns an error to leave it.
// It is called again whenever its swap is refused. An earlier attempt may then have
// landed and been built upon, so after the first call (again is true) it must
// recognise its own effect.
type Edit func(h *Head, again bool) error

// Swap applies an edit to the head, starting from the guess cur. It returns the head
// as it last saw it. It gives up only when ctx ends, and the outcome is then unknown.
// stalled, if not nil, hears of the failures on the way.
func (t *Table) Swap(ctx context.Context, cur Tagged, stalled func(error), change Edit) (Tagged, error) {
	return t.SwapWith(ctx, cur, blob.Commit{}, stalled, change)
}

// SwapWith is swap, with the pack and the deletions of c. With a pack it also gives up,
// with [ErrNotCommitted], if the store fails and no attempt can have reached it.
func (t *Table) SwapWith(ctx context.Context, cur Tagged, c blob.Commit, stalled func(error), change Edit) (Tagged, error) {
	for again := false; ; again = true {
		next := cur.Head
		next.Kept, next.Pins, next.Grant = slices.Clone(next.Kept), slices.Clone(next.Pins), ""
		if err := change(&next, again); errors.Is(err, ErrDone) {
			return cur, nil
		} else if err != nil {
			return cur, err
		}
		next.Version = version.Head.Stamp(version.Oldest)
		next.stamp()
		next.dropCommands()
		err := next.encryptSpec()
		if err != nil {
			return cur, err
		}
		if c.Data, err = next.encode(); err != nil {
			return cur, err
		}
		c.Key, c.Condition = format.HeadPrefix+next.ID, blob.Condition{ETag: cur.ETag, Absent: cur.ETag == ""}
		etag, err := t.commit(ctx, c, stalled)
		if err == nil {
			return Tagged{next, etag}, nil
		}
		if !errors.Is(err, blob.ErrPrecondition) {
			return cur, err
		}

		// The tag has moved on for good, so no attempt can land from here on.
		var now Tagged
		if err := Insist(ctx, stalled, func() (err error) { now, err = t.Read(ctx, next.ID); return err }); err != nil {
			return cur, err
		}
		if cur = now; cur.Token == next.Token {
			return cur, nil
		}
	}
}

// commit repeats c until it lands or is refused.
func (t *Table) commit(ctx context.Context, c blob.Commit, stalled func(error)) (etag string, _ error) {
	link, inDoubt := blob.Direct, false
	if len(c.Pack) > 0 {
		link = t.packs.Uploads()
	}
	err := Insist(ctx, stalled, func() error {
		err := blob.RetryOn(ctx, link, len(c.Data)+len(c.Pack), func(ctx context.Context) (err error) {
			etag, err = t.store.Commit(ctx, c)
			inDoubt = inDoubt || !errors.Is(err, blob.ErrUnsent)
			return err
		})
		if err != nil && len(c.Pack) > 0 && !inDoubt {
			return fmt.Errorf("%w: %w", ErrNotCommitted, err)
		}
		return err
	})
	return etag, err
}

// Update reads an existing head and applies an edit to it.
func (t *Table) Update(ctx context.Context, id string, change Edit) (Head, error) {
	cur, err := t.Existing(ctx, id)
	if err == nil {
		cur, err = t.Swap(ctx, cur, nil, change)
	}
	return cur.Head, err
}

// Insist repeats step until it succeeds, it is refused, it gives up or ctx ends.
func Insist(ctx context.Context, stalled func(error), step func() error) error {
	return retry.Do(ctx, 100*time.Millisecond, 100*time.Millisecond, func() error {
		err := step()
		if err == nil || errors.Is(err, blob.ErrPrecondition) || errors.Is(err, ErrNotCommitted) || errors.Is(err, blob.ErrNotOwner) {
			return retry.Stop(err)
		}
		if stalled != nil {
			stalled(err)
		}
		return err
	})
}
