package index

import (
	"context"
	"sort"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/base/timers"
)

// A calendar tells revisions apart by calendarGrain, for calendarSpan. No call is repeated for longer than that.
const calendarGrain, calendarSpan = 20 * time.Millisecond, 10 * time.Minute

// A calendar dates the index's writes by this controller's monotonic clock, also those of other leaders. Goroutines may share it.
type calendar struct {
	mu sync.Mutex
	// dates rise in both fields. The last was first noted at begun.
	dates []date
	begun time.Time
	// last is that of the last date.
	last count
	// recalled comes before any other use, once etcd answers.
	recalled sync.Once
}

// A date says that all revisions up to one had been written by some time.
type date struct {
	revision int64
	by       time.Time
}

func (c *calendar) note(reached count, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	revision := reached.Revision
	c.last = reached
	switch n := len(c.dates); {
	case n > 0 && revision == c.dates[n-1].revision:
		return
	case n > 0 && revision < c.dates[n-1].revision: // Etcd has gone back, and will use the numbers again.
		c.dates, c.begun = nil, now
	case n > 0 && now.Sub(c.begun) < calendarGrain:
		c.dates = c.dates[:n-1]
	default:
		c.begun = now
	}
	c.dates = append(c.dates, date{revision, now})
	for len(c.dates) > 1 && now.Sub(c.dates[1].by) > calendarSpan {
		c.dates = c.dates[1:]
	}
}

// writtenBy returns a time by which a revision that exists had been written.
func (c *calendar) writtenBy(revision int64) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := sort.Search(len(c.dates), func(i int) bool { return c.dates[i].revision >= revision }); i < len(c.dates) {
		return c.dates[i].by
	}
	return time.Now()
}

// keepCalendar follows the count that ends each batch of writes, until ctx ends.
func (db *DB) keepCalendar(ctx context.Context) {
	for ok := true; ok; ok = timers.Sleep(ctx, calendarGrain) == nil {
		db.watchSerial(ctx)
	}
}

// watchSerial returns at the first failure. What is written until the next watch only gets a later date.
func (db *DB) watchSerial(ctx context.Context) {
	ctx, end := context.WithTimeout(ctx, time.Minute) // A watch would not notice that etcd has gone back.
	defer end()
	call, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	first, err := db.etcd.Get(call, serialKey)
	if err != nil {
		_ = timers.Sleep(ctx, time.Second) // The caller sees the end of ctx too.
		return
	}
	db.calendar.recalled.Do(func() { db.recallCalendar(ctx) })
	reached := count{Revision: first.Header.Revision}
	if len(first.Kvs) > 0 {
		reached = countOf(first.Kvs[0])
	}
	db.calendar.note(reached, time.Now())
	for res := range db.etcd.Watch(clientv3.WithRequireLeader(ctx), serialKey, clientv3.WithRev(first.Header.Revision+1)) {
		for _, e := range res.Events {
			db.calendar.note(countOf(e.Kv), time.Now())
		}
	}
}
