package snapshot

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

const headPrefix, dataRoot = "heads/", "data/"

func dataPrefix(id string) string { return dataRoot + id + "/" }

// A Repo is all the snapshots in one bucket. Goroutines may share it.
type Repo struct {
	store blob.Store
	// compressors leaves processors free for the pauses of other actors.
	compressors *semaphore.Weighted
	// Heads and leases use neither link, so that they never wait behind data.
	uploads, downloads blob.Link
	cache              string // a directory, or empty
	hostFiles          HostFiles
	// recovery is the last that [Repo.LastRecovery] has heard of.
	recovery *atomic.Value
	charges  *knownCharges
	sweeper  func(ctx context.Context, id string) error // may be nil
}

// NewRepo returns the snapshots in s.
func NewRepo(s blob.Store) *Repo {
	return &Repo{
		store: s, uploads: blob.Direct, downloads: blob.Direct, recovery: &atomic.Value{}, charges: &knownCharges{},
		compressors: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))),
	}
}

// WithLinks returns a repo whose packs wait for their turn on these links.
func (r *Repo) WithLinks(uploads, downloads blob.Link) *Repo {
	linked := *r
	linked.uploads, linked.downloads = uploads, downloads
	return &linked
}

// NewID returns an identifier that has never been used.
func NewID() string {
	var id [10]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}

// A tagged is a head and its tag in the store. An empty tag means that there is no head.
type tagged struct {
	Head
	etag string
}

// Head returns an actor's head, or [ErrNotFound].
func (r *Repo) Head(ctx context.Context, id string) (Head, error) {
	h, err := r.existing(ctx, id)
	return h.Head, err
}

func (r *Repo) existing(ctx context.Context, id string) (tagged, error) {
	h, err := r.read(ctx, id)
	if err == nil && h.etag == "" {
		err = fmt.Errorf("actor %s: %w", id, ErrNotFound)
	}
	return h, err
}

func (r *Repo) read(ctx context.Context, id string) (h tagged, err error) {
	err = blob.Retry(ctx, 0, func(ctx context.Context) error {
		data, etag, err := r.store.Get(ctx, headPrefix+id)
		if err != nil {
			return err
		}
		if h.Head, err = decodeHead(data); err == nil && h.ID != id { // An edit of it would go to that other actor.
			err = fmt.Errorf("%w: the head of %s is that of %q", ErrCorrupt, id, h.ID)
		}
		h.etag = etag
		return err
	})
	if errors.Is(err, blob.ErrNotFound) {
		return tagged{Head: Head{ID: id}}, nil
	}
	return h, err
}

// IDs yields the ID of every head, tombstones included, and stops after an error.
func (r *Repo) IDs(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for o, err := range r.store.List(ctx, headPrefix) {
			if !yield(strings.TrimPrefix(o.Key, headPrefix), err) {
				return
			}
		}
	}
}

// errDone is how an edit says that the head already is as it should be.
var errDone = errors.New("done")

// An edit changes a copy of the current head, or returns an error to leave it.
// It is called again whenever its swap is refused. An earlier attempt may then have
// landed and been built upon, so after the first call (again is true) it must
// recognise its own effect.
type edit func(h *Head, again bool) error

// swap applies an edit to the head, starting from the guess cur. It returns the head
// as it last saw it. It gives up only when ctx ends, and the outcome is then unknown.
// stalled, if not nil, hears of the failures on the way.
func (r *Repo) swap(ctx context.Context, cur tagged, stalled func(error), change edit) (tagged, error) {
	return r.swapWith(ctx, cur, blob.Commit{}, stalled, change)
}

// swapWith is swap, with the pack and the deletions of c. With a pack it also gives up,
// with [ErrNotCommitted], if the store fails and no attempt can have reached it.
func (r *Repo) swapWith(ctx context.Context, cur tagged, c blob.Commit, stalled func(error), change edit) (tagged, error) {
	for again := false; ; again = true {
		next := cur.Head
		next.Kept, next.Pins, next.Grant = slices.Clone(next.Kept), slices.Clone(next.Pins), ""
		if err := change(&next, again); errors.Is(err, errDone) {
			return cur, nil
		} else if err != nil {
			return cur, err
		}
		next.Version = version.Record.Stamp(version.Oldest)
		next.stamp()
		var err error
		if c.Data, err = next.encode(); err != nil {
			return cur, err
		}
		c.Key, c.Condition = headPrefix+next.ID, blob.Condition{ETag: cur.etag, Absent: cur.etag == ""}
		etag, err := r.commit(ctx, c, stalled)
		if err == nil {
			return tagged{next, etag}, nil
		}
		if !errors.Is(err, blob.ErrPrecondition) {
			return cur, err
		}

		// The tag has moved on for good, so no attempt can land from here on.
		var now tagged
		if err := insist(ctx, stalled, func() (err error) { now, err = r.read(ctx, next.ID); return err }); err != nil {
			return cur, err
		}
		if cur = now; cur.Token == next.Token {
			return cur, nil
		}
	}
}

// commit repeats c until it lands or is refused.
func (r *Repo) commit(ctx context.Context, c blob.Commit, stalled func(error)) (etag string, _ error) {
	link, inDoubt := blob.Direct, false
	if len(c.Pack) > 0 {
		link = r.uploads
	}
	err := insist(ctx, stalled, func() error {
		err := blob.RetryOn(ctx, link, len(c.Data)+len(c.Pack), func(ctx context.Context) (err error) {
			etag, err = r.store.Commit(ctx, c)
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

// update reads an existing head and applies an edit to it.
func (r *Repo) update(ctx context.Context, id string, change edit) (Head, error) {
	cur, err := r.existing(ctx, id)
	if err == nil {
		cur, err = r.swap(ctx, cur, nil, change)
	}
	return cur.Head, err
}

// insist repeats step until it succeeds, it is refused, it gives up or ctx ends.
func insist(ctx context.Context, stalled func(error), step func() error) error {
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

// compressing runs work once a processor can be spared for it. It fails only if ctx ends first.
func (r *Repo) compressing(ctx context.Context, work func()) error {
	if err := r.compressors.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.compressors.Release(1)
	work()
	return nil
}

// put uploads an immutable object.
func (r *Repo) put(ctx context.Context, key string, data []byte) error {
	return r.putAnd(ctx, key, data, blob.Condition{}, func() {})
}

// putAnd is put, and calls sending at each attempt that has its turn on the link.
func (r *Repo) putAnd(ctx context.Context, key string, data []byte, cond blob.Condition, sending func()) error {
	return blob.RetryOn(ctx, r.uploads, len(data), func(ctx context.Context) error {
		sending()
		_, err := r.store.Put(ctx, key, data, cond)
		return err
	})
}

// fetch fills p from an object and hands it to check. Bytes that check refuses are
// asked for again, which gives the store's other servers and replicas their turn.
func (r *Repo) fetch(ctx context.Context, key string, p []byte, off uint64, check func() error) error {
	if r.readCache(key, p, off) && check() == nil {
		return nil
	}
	return blob.RetryOn(ctx, r.downloads, len(p), func(ctx context.Context) error {
		if err := r.store.ReadAt(ctx, key, p, int64(off)); err != nil {
			return err
		}
		return check()
	})
}
