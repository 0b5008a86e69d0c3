package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// MaxCarried is the size below which a pack, and a head, travel in a commit stream.
const MaxCarried = 1 << 20

// MaxDrop is the most deletions that travel with one commit.
const MaxDrop = 256

// commitHedge is how long a commit waits for one node alone, unless hedgeFactor times the usual is longer.
// A conditional put waits for swapHedge, as its two copies can leave its outcome open. A commit's second copy waits so long for admission.
const commitHedge, swapHedge = 100 * time.Millisecond, 250 * time.Millisecond

// ErrUnsent marks a failed [Store.Commit] whose swap can never land.
var ErrUnsent = errors.New("not sent")

// Unsent returns an error that is err, and [ErrUnsent] too.
func Unsent(err error) error { return unsent{err} }

type unsent struct{ error }

func (u unsent) Unwrap() []error { return []error{u.error, ErrUnsent} }

// A Commit is a swap, with the writes that go with it. Nobody may modify its slices afterwards.
type Commit struct {
	// Pack, if not empty, is durable at PackKey before the swap takes effect.
	PackKey string
	Pack    []byte
	// Key is swapped to Data, which no other commit may have. Without a key, there are only deletions.
	Key  string
	Data []byte
	Condition
	// Drop is deleted after the swap, and only if that has been made.
	Drop []string
	// Guard can call off those deletions. A commit that has no swap then fails with [ErrPrecondition].
	Guard Guard
}

// A Guard fails if the object at Key exists and does not hold Value. Key must lie in the group of what it guards.
// Only Stet's own store checks it. The zero value never fails.
type Guard struct {
	Key   string `cbor:"1,keyasint,omitempty"`
	Value string `cbor:"2,keyasint,omitempty"`
}

func (c Commit) keys() []string {
	return slices.DeleteFunc(append([]string{c.Key, c.PackKey}, c.Drop...), func(key string) bool { return key == "" })
}

// CommitInTurn is [Store.Commit] with one call for each write.
func CommitInTurn(ctx context.Context, s Store, c Commit) (etag string, err error) {
	if len(c.Pack) > 0 {
		if _, err := s.Put(ctx, c.PackKey, c.Pack, Condition{}); err != nil {
			return "", Unsent(err)
		}
	}
	if c.Key != "" {
		if etag, err = s.Put(ctx, c.Key, c.Data, c.Condition); err != nil {
			return "", err
		}
	}
	for _, key := range c.Drop {
		if err := s.Delete(ctx, key); err != nil {
			return "", err
		}
	}
	return etag, nil
}

func (b *bucket) Group(key string) int {
	if !b.streams.Load() {
		return NoGroup
	}
	return GroupOf(*b.name+"/"+key, b.groups())
}

func (b *bucket) Alerts() uint64 { return b.alerts.Load() }

func (b *bucket) Commit(ctx context.Context, c Commit) (string, error) {
	keys := c.keys()
	group := b.Group(keys[0])
	if group == NoGroup || len(c.Pack) >= MaxCarried || len(c.Data) >= MaxCarried || len(c.Drop) > MaxDrop ||
		slices.ContainsFunc(keys[1:], func(key string) bool { return b.Group(key) != group }) {
		return b.commitApart(ctx, c)
	}
	etag, err := b.commitHedged(ctx, keys[0], newEntry(c))
	if errors.Is(err, ErrFull) {
		b.room.refused()
	}
	if err != nil {
		return "", fmt.Errorf("commit %s: %w", keys[0], err)
	}
	return etag, nil
}

// commitApart is [CommitInTurn], but deletions that have a guard still travel in a stream, since only that carries it.
func (b *bucket) commitApart(ctx context.Context, c Commit) (string, error) {
	var guarded []string
	if c.Guard.Key != "" && b.Group(c.Guard.Key) != NoGroup {
		guarded, c.Drop = c.Drop, nil
	}
	etag, err := CommitInTurn(ctx, b, c)
	if err != nil {
		return "", err
	}
	for some := range slices.Chunk(guarded, MaxDrop) {
		_, err := b.commitHedged(ctx, some[0], newEntry(Commit{Drop: some, Guard: c.Guard}))
		if err != nil && c.Key == "" {
			return "", err
		} else if err != nil && !errors.Is(err, ErrPrecondition) {
			return "", fmt.Errorf("delete after the swap: %s", err.Error()) // The swap was sent, so this must not say otherwise.
		}
	}
	return etag, nil
}

// commitHedged sends a commit to a second node if the first is slow, as one that has just died is.
// The store answers a repetition as it did the first, for as long as the head stays.
// The second joins no long queue: where there is one, the first is most likely in one too.
func (b *bucket) commitHedged(ctx context.Context, key string, entry Entry) (string, error) {
	if err := ctx.Err(); err != nil {
		return "", Unsent(err)
	}
	began, results := time.Now(), make(chan commitResult, 2)
	deadline, limited := ctx.Deadline()
	if !limited {
		deadline = began.Add(time.Minute)
	}
	first, p := b.pickProven(key), parcel{entry: entry, deadline: deadline, result: results}
	p.entry.MaxWait = deadline.Sub(began) / 2
	first.post(p)
	hedge := time.NewTimer(max(commitHedge, hedgeFactor*time.Duration(b.usualCommit.Load())))
	defer hedge.Stop()
	var failure error
	for waiting := 1; waiting > 0; {
		select {
		case r := <-results:
			if waiting--; r.err == nil || errors.Is(r.err, ErrPrecondition) {
				if r.from != first && waiting > 0 {
					first.suspect.Store(true)
				}
				b.usualCommit.Add((int64(time.Since(began)) - b.usualCommit.Load()) / 64)
				return r.etag, r.err
			}
			if failure == nil || errors.Is(failure, ErrUnsent) {
				failure = r.err
			}
		case <-hedge.C:
			if len(b.endpoints) > 1 && b.hedges.Allow() {
				waiting++
				p.entry.MaxWait = swapHedge
				b.pick(key, first).post(p)
			}
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
	return "", failure
}
