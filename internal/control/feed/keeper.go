package feed

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// period is how long a running actor goes without a record.
const period = 15 * time.Minute

const (
	// rest gathers a tenant's notes for one swap, and retryAfter follows a failure.
	rest, retryAfter = 250 * time.Millisecond, time.Second
	// maxWriters bounds the feeds that are written at once, and writeTimeout each turn.
	maxWriters, writeTimeout = 8, 30 * time.Second
)

// A Keeper records one leader's notes. Goroutines may share it. It never holds its lock while it calls its source.
type Keeper struct {
	ctx    context.Context
	store  blob.Store
	source Source
	turns  *semaphore.Weighted

	mu     sync.Mutex
	queues map[string]*queue // By tenant.
}

// A queue is what waits for one tenant's writer. The keeper's lock guards all but that.
type queue struct {
	writer writer
	notes  []*Note
	// working says that a goroutine has the writer. Compared says that it has looked for actors that are gone, and due that it is to look for those that need a record.
	working, compared, due bool
	// grown is closed when the feed may have.
	grown chan struct{}
}

// NewKeeper returns one that works until ctx ends. It reads a feed only once it has a note for it.
func NewKeeper(ctx context.Context, store blob.Store, source Source) *Keeper {
	k := &Keeper{ctx: ctx, store: store, source: source, turns: semaphore.NewWeighted(maxWriters), queues: map[string]*queue{}}
	go func() {
		for timers.Sleep(ctx, period/15) == nil {
			k.mu.Lock()
			for _, q := range k.queues {
				if q.due = true; !q.working && len(q.writer.last) > 0 {
					k.wakeLocked(q)
				}
			}
			k.mu.Unlock()
		}
	}()
	return k
}

// Add has a note recorded after the earlier ones of its tenant. It does not wait.
func (k *Keeper) Add(n Note) {
	k.mu.Lock()
	defer k.mu.Unlock()
	q := k.queueLocked(n.Tenant())
	q.notes = append(q.notes, &n)
	k.wakeLocked(q)
}

// Grown returns a channel that is closed when a tenant's feed may have more records than now.
func (k *Keeper) Grown(tenant string) <-chan struct{} {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.queueLocked(tenant).grown
}

// CompareAll lists the feeds, and has each record the removals that it lacks. It is for a leader whose index was lost.
func (k *Keeper) CompareAll() error {
	for o, err := range k.store.List(k.ctx, tipPrefix) {
		if err != nil {
			return err
		}
		k.mu.Lock()
		k.wakeLocked(k.queueLocked(strings.TrimPrefix(o.Key, tipPrefix)))
		k.mu.Unlock()
	}
	return nil
}

func (k *Keeper) queueLocked(tenant string) *queue {
	if k.queues[tenant] == nil {
		k.queues[tenant] = &queue{writer: writer{log: log{k.store, tenant}, source: k.source}, grown: make(chan struct{})}
	}
	return k.queues[tenant]
}

func (k *Keeper) wakeLocked(q *queue) {
	if !q.working {
		q.working = true
		go k.work(q)
	}
}

func (k *Keeper) work(q *queue) {
	for pause, more := rest, true; more && timers.Sleep(k.ctx, pause) == nil; {
		err := k.turn(q)
		if err != nil && pause != retryAfter && k.ctx.Err() == nil {
			slog.Warn("a feed's records are delayed", "tenant", q.writer.log.tenant, "error", err)
		}
		k.mu.Lock()
		switch more = err != nil || len(q.notes) > 0; {
		case err != nil:
			pause = retryAfter
		case len(q.notes) < maxBatch:
			pause = rest
		default:
			pause = 0
		}
		q.working = more
		k.mu.Unlock()
	}
}

// turn writes one batch. If that was all, it asks for the notes that are due.
func (k *Keeper) turn(q *queue) error {
	k.source.Yield(k.ctx)
	if err := k.turns.Acquire(k.ctx, 1); err != nil {
		return err
	}
	defer k.turns.Release(1)
	ctx, cancel := context.WithTimeout(k.ctx, writeTimeout)
	defer cancel()
	k.mu.Lock()
	notes, compared := q.notes, q.compared
	k.mu.Unlock()
	var done int
	if len(notes) > 0 || !compared {
		var err error
		if done, err = q.writer.write(ctx, notes, wallclock.Now()); err != nil {
			return err
		}
	}
	k.mu.Lock()
	if q.notes = q.notes[done:]; len(q.notes) == 0 {
		q.notes = nil
	}
	close(q.grown)
	caughtUp := done == len(notes)
	due := caughtUp && compared && q.due
	q.grown, q.compared, q.due = make(chan struct{}), compared || caughtUp, q.due && !due
	k.mu.Unlock()
	if caughtUp && !compared {
		q.writer.review(wallclock.Now(), 0)
	} else if due {
		q.writer.review(wallclock.Now(), period)
	}
	return nil
}
