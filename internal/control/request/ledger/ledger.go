// Package ledger remembers the calls that carried a request id, so that a
// repeated one takes effect once. It does no I/O.
package ledger

import (
	"time"
)

// An entry is kept for Retention, unless more than Capacity are younger than that.
const (
	Retention = time.Hour
	Capacity  = 50_000
)

// An Entry is what is known of one call. It has a Mark, an Answer or both.
type Entry struct {
	// Key is the same for a call and its repetitions.
	Key    string    `json:"key"`
	Tenant string    `json:"tenant,omitempty"`
	At     time.Time `json:"at"`
	Mark   *Mark     `json:"mark,omitempty"`
	Answer *Answer   `json:"answer,omitempty"`
}

// A Mark says that a call has begun to take effect, and how things stood before.
type Mark struct {
	Actor      string `json:"actor,omitempty"`
	Epoch      uint64 `json:"epoch,omitempty"`
	Generation uint64 `json:"generation,omitempty"`
	// Since is the first epoch whose loss falls within the call, and Residents has that for each actor of a drained worker.
	Since     uint64            `json:"since,omitempty"`
	Residents map[string]uint64 `json:"residents,omitempty"`
	// Passed has the serials of the connections that had been lost before a drain began.
	Passed []uint64 `json:"passed,omitempty"`
	// Manifest names the state that a rollback commits again.
	Manifest string `json:"manifest,omitempty"`
	// Update names an update, and Expires is the end of the lifetime that it gives.
	Update  string    `json:"update,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
	// Stored says that the head has taken an update, or a label. For that, Generation and Epoch are then the result.
	Stored bool `json:"stored,omitempty"`
	// Role is that of a node that is being removed.
	Role string `json:"role,omitempty"`
	// Build names the stored copy of an image that is being removed.
	Build string `json:"build,omitempty"`
}

// An Answer is a call's encoded response or, if Code is not 0, its error's message.
type Answer struct {
	Code uint32 `json:"code,omitempty"`
	Body []byte `json:"body,omitempty"`
	// Abridged says that the actor in Body lacks the parts that are large and never change.
	Abridged bool `json:"abridged,omitempty"`
}

// A Ledger is not safe for concurrent use.
type Ledger struct {
	capacity int
	entries  map[string]Entry
	// queues holds each tenant's keys, oldest first, and no empty queue.
	queues map[string][]string
}

// New returns an empty ledger for up to capacity entries.
func New(capacity int) *Ledger {
	return &Ledger{capacity: capacity, entries: map[string]Entry{}, queues: map[string][]string{}}
}

// Get returns the entry with a key.
func (l *Ledger) Get(key string) (Entry, bool) {
	e, ok := l.entries[key]
	return e, ok
}

// Put adds or replaces an entry, and returns the keys of a few that it has dropped: expired ones, or
// for want of room the oldest of the tenant that has the most. New entries must come in the order of their times.
func (l *Ledger) Put(e Entry) (dropped []string) {
	if _, known := l.entries[e.Key]; known {
		l.entries[e.Key] = e
		return nil
	}
	// Two for each that is added, so that the ledger shrinks after a burst.
	for range 2 {
		tenant, ok := l.victim(e.At.Add(-Retention))
		if !ok {
			break
		}
		key := l.queues[tenant][0]
		if l.queues[tenant] = l.queues[tenant][1:]; len(l.queues[tenant]) == 0 {
			delete(l.queues, tenant)
		}
		delete(l.entries, key)
		dropped = append(dropped, key)
	}
	l.entries[e.Key], l.queues[e.Tenant] = e, append(l.queues[e.Tenant], e.Key)
	return dropped
}

// victim returns the tenant whose oldest entry is to go, if any is.
func (l *Ledger) victim(horizon time.Time) (tenant string, ok bool) {
	most := 0
	for name, queue := range l.queues {
		if l.entries[queue[0]].At.Before(horizon) {
			return name, true
		}
		if len(queue) > most {
			tenant, most = name, len(queue)
		}
	}
	return tenant, len(l.entries) >= l.capacity
}
