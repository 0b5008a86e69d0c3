// Package blobtest has an in-memory [blob.Store] with injected faults, and the
// contract that every store must pass.
package blobtest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// An Op is one call on a store: "put", "get", "read", "list" or "delete", and its key or prefix.
type Op struct{ Verb, Key string }

// A Fault stands between a caller and the store. It may call apply now, later or
// never, and returns what the caller sees.
type Fault func(op Op, apply func() error) error

// Memory is a store that lives in memory. Like S3, it derives tags from content.
type Memory struct {
	// Groups, if set before the first call, makes it pass for a store that takes batches.
	Groups int
	// Alerted is what [Memory.Alerts] returns.
	Alerted atomic.Uint64

	mu      sync.Mutex
	objects map[string][]byte
	fault   Fault
	room    blob.Room
	size    int64
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{objects: map[string][]byte{}} }

// SetFault routes every later call through f; nil ends that.
func (m *Memory) SetFault(f Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = f
}

// Commit implements [blob.Store]. A [Fault] sees each of its writes.
func (m *Memory) Commit(ctx context.Context, c blob.Commit) (string, error) {
	m.mu.Lock()
	value, guarded := m.objects[c.Guard.Key]
	m.mu.Unlock()
	if guarded && string(value) != c.Guard.Value {
		if c.Drop = nil; c.Key == "" {
			return "", blob.ErrPrecondition
		}
	}
	return blob.CommitInTurn(ctx, m, c)
}

// ID implements [blob.Store].
func (*Memory) ID() string { return "" }

// Alerts implements [blob.Store].
func (m *Memory) Alerts() uint64 { return m.Alerted.Load() }

// Group implements [blob.Store].
func (m *Memory) Group(key string) int {
	if m.Groups == 0 {
		return blob.NoGroup
	}
	return blob.GroupOf(key, m.Groups)
}

// ListingCost implements [blob.Store].
func (m *Memory) ListingCost() int { return max(m.Groups, 1) }

// SetRoom sets what the store says of its room. It refuses no write for that.
func (m *Memory) SetRoom(room blob.Room) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.room = room
}

// Room implements [blob.Store].
func (m *Memory) Room(context.Context) blob.Room {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.room
}

// SetSize sets the bytes from which the store works out its free room. For that it refuses only writes that ask to leave some.
func (m *Memory) SetSize(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.size = bytes
}

// Free implements [blob.Store].
func (m *Memory) Free(context.Context, time.Duration) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.freeLocked()
}

func (m *Memory) freeLocked() int64 {
	if m.size == 0 {
		return blob.Unbounded
	}
	free := m.size
	for _, data := range m.objects {
		free -= int64(len(data))
	}
	return max(0, free)
}

func (m *Memory) do(ctx context.Context, verb, key string, step func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	apply := func() error {
		m.mu.Lock()
		defer m.mu.Unlock()
		return step()
	}
	m.mu.Lock()
	fault := m.fault
	m.mu.Unlock()
	if fault == nil {
		return apply()
	}
	return fault(Op{verb, key}, apply)
}

func tag(data []byte) string { return fmt.Sprintf(`"%x"`, sha256.Sum256(data)) }

// Put implements [blob.Store].
func (m *Memory) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	data = slices.Clone(data)
	err := m.do(ctx, "put", key, func() error {
		old, exists := m.objects[key]
		if cond.Absent && exists || cond.ETag != "" && (!exists || tag(old) != cond.ETag) {
			return blob.ErrPrecondition
		}
		if cond.Leave > 0 && m.freeLocked()-int64(len(data)) < cond.Leave {
			return blob.ErrFull
		}
		m.objects[key] = data
		return nil
	})
	if err != nil {
		return "", err
	}
	return tag(data), nil
}

func (m *Memory) find(ctx context.Context, verb, key string) (data []byte, err error) {
	err = m.do(ctx, verb, key, func() error {
		var exists bool
		if data, exists = m.objects[key]; !exists {
			return fmt.Errorf("%s %s: %w", verb, key, blob.ErrNotFound)
		}
		return nil
	})
	return data, err
}

// Get implements [blob.Store].
func (m *Memory) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, err := m.find(ctx, "get", key)
	if err != nil {
		return nil, "", err
	}
	return slices.Clone(data), tag(data), nil
}

// ReadAt implements [blob.Store].
func (m *Memory) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	data, err := m.find(ctx, "read", key)
	if err != nil {
		return err
	}
	if off+int64(len(p)) > int64(len(data)) {
		return io.ErrUnexpectedEOF
	}
	copy(p, data[off:])
	return nil
}

// List implements [blob.Store].
func (m *Memory) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		var found []blob.Object
		err := m.do(ctx, "list", prefix, func() error {
			for _, key := range slices.Sorted(maps.Keys(m.objects)) {
				if strings.HasPrefix(key, prefix) {
					found = append(found, blob.Object{Key: key, Size: int64(len(m.objects[key]))})
				}
			}
			return nil
		})
		if err != nil {
			yield(blob.Object{}, err)
			return
		}
		for _, o := range found {
			if !yield(o, nil) {
				return
			}
		}
	}
}

// Delete implements [blob.Store].
func (m *Memory) Delete(ctx context.Context, key string) error {
	return m.do(ctx, "delete", key, func() error {
		delete(m.objects, key)
		return nil
	})
}
