package blob

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"
)

// S3 has no call that tells of room. So for another maker's service the operator states a size, the leader adds up
// the objects, and writers read the result.

// UsageKey holds the last [Measure].
const UsageKey = "usage"

const (
	// usageFresh is the least time between two reads of it, and usageAbsent that time while there is none.
	usageFresh, usageAbsent = time.Second, time.Minute
	// ownWritesCount is for how long a writer adds its own bytes to a measurement. It does not know what has been
	// deleted since, and would take the store for full in the end if the leader were away.
	ownWritesCount = time.Minute
)

type usage struct {
	Size int64 `json:"size"`
	Used int64 `json:"used"`
	// At only tells one measurement from another.
	At int64 `json:"at"`
}

// Measure adds up all objects, and stores that with the bucket's size for [Metered] to read.
func Measure(ctx context.Context, s Store, size int64) error {
	u := usage{Size: size, At: time.Now().UnixNano()}
	for o, err := range s.List(ctx, "") {
		if err != nil {
			return err
		}
		u.Used += o.Size
	}
	data, err := json.Marshal(u)
	if err == nil {
		_, err = s.Put(ctx, UsageKey, data, Condition{})
	}
	return err
}

// Metered returns a store that tells its room, and heeds a [Condition]'s Leave, by the last [Measure] and its own
// writes since. Stet's own store, and one that has not been measured, behave as they did.
func Metered(s Store) Store { return &metered{Store: s} }

// Unmeasured reports whether a store is another maker's, is [Metered], and was last found to have no stated size.
func Unmeasured(s Store) bool {
	m, ok := s.(*metered)
	if !ok || m.Group(UsageKey) != NoGroup {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.last.Size == 0
}

type metered struct {
	Store
	mu   sync.Mutex
	last usage
	// asked is when last was asked for, and written the bytes that were put from the time counted on.
	asked, counted time.Time
	written        int64
}

// refresh reads the measurement, unless that was tried within a time. If that fails, the last one stands.
func (m *metered) refresh(ctx context.Context, within time.Duration) {
	m.mu.Lock()
	if m.last.Size == 0 && !m.counted.IsZero() {
		within = max(within, usageAbsent)
	}
	due := m.asked.IsZero() || time.Since(m.asked) > max(within, usageFresh)
	if due {
		m.asked = time.Now()
	}
	m.mu.Unlock()
	if !due || m.Group(UsageKey) != NoGroup {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, freeWait)
	defer cancel()
	var u usage
	if data, _, err := m.Get(ctx, UsageKey); !errors.Is(err, ErrNotFound) && (err != nil || json.Unmarshal(data, &u) != nil) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if u != m.last || m.counted.IsZero() || time.Since(m.counted) > ownWritesCount {
		m.last, m.written, m.counted = u, 0, time.Now()
	}
}

func (m *metered) freeLocked() int64 {
	if m.last.Size == 0 {
		return Unbounded
	}
	return max(0, m.last.Size-m.last.Used-m.written)
}

func (m *metered) Free(ctx context.Context, within time.Duration) int64 {
	free := m.Store.Free(ctx, within)
	m.refresh(ctx, within)
	m.mu.Lock()
	defer m.mu.Unlock()
	return min(free, m.freeLocked())
}

func (m *metered) Room(ctx context.Context) Room {
	room := m.Store.Room(ctx)
	m.refresh(ctx, roomFresh)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.last.Size == 0 {
		return room
	}
	return max(room, RoomAt(float64(m.last.Used)/float64(m.last.Size)))
}

func (m *metered) Put(ctx context.Context, key string, data []byte, cond Condition) (string, error) {
	if !m.take(len(data), cond.Leave) {
		return "", ErrFull
	}
	return m.Store.Put(ctx, key, data, cond)
}

func (m *metered) Commit(ctx context.Context, c Commit) (string, error) {
	m.take(len(c.Pack), 0)
	return m.Store.Commit(ctx, c)
}

// take counts a write, unless it has asked to leave more than it would.
func (m *metered) take(bytes int, leave int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if leave > 0 && m.freeLocked()-int64(bytes) < leave {
		return false
	}
	m.written += int64(bytes)
	return true
}
