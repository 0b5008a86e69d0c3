package ship

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/engine/fileref"
)

// copyPatience is how long a follower has to take a pack that is on its way to the store, which waits for that.
const copyPatience = time.Second

// A Source has what one instance's deliveries send. Goroutines may share it.
type Source interface {
	// OpenSpooled opens a pack of the spool, and returns its size.
	OpenSpooled(key string) (io.ReadCloser, int64, error)
	OpenHostFile(fileref.HostFile) (io.ReadCloser, error)
	// UnsavedHostFiles returns, by hash, the sizes of those files that the store is not known to hold.
	UnsavedHostFiles([]fileref.HostFile) map[string]int64
}

// Progress is what a feed knows of its followers.
type Progress struct {
	// At is the instant of the provisional cut that the follower was last known to have, or zero if a commit has come since.
	At time.Time
	// Holder is the address of the last follower to have taken a whole provisional cut, until the store has caught up.
	Holder string
	// Bytes counts the packs that followers have been sent.
	Bytes uint64
}

// A Feed sends one instance's follower its provisional cuts, and keeps track of what that follower has. Goroutines may share it.
type Feed struct {
	id     string
	source Source

	mu       sync.Mutex // guards the rest
	follower Follower
	// newest is the delivery of the newest cut, or nil.
	newest    *Delivery
	progress  Progress
	committed uint64
}

// NewFeed returns a feed without a follower. id is the actor's, for logs.
func NewFeed(id string, source Source) *Feed { return &Feed{id: id, source: source} }

// SetFollower replaces the follower, and returns the last one.
func (f *Feed) SetFollower(to Follower) (old Follower) {
	f.mu.Lock()
	defer f.mu.Unlock()
	old, f.follower = f.follower, to
	if old != to {
		f.voidLocked()
	}
	return old
}

// Followed reports whether there is a follower.
func (f *Feed) Followed() bool { return f.to() != Follower{} }

func (f *Feed) to() Follower {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.follower
}

// Progress returns what the follower has.
func (f *Feed) Progress() Progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.progress
}

// Void says that the follower's cut, and any on its way there, no longer counts.
func (f *Feed) Void() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.voidLocked()
}

func (f *Feed) voidLocked() {
	f.newest.Stop()
	f.progress.At = time.Time{}
}

// Committed voids the cuts that build on the generation before. ahead says that the store still lacks a spooled cut.
func (f *Feed) Committed(generation uint64, ahead bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.voidLocked()
	f.committed = generation
	if !ahead {
		f.progress.Holder = ""
	}
}

// noteTaken records that a follower has the whole cut of that instant, which would be that generation.
func (f *Feed) noteTaken(by Follower, generation uint64, at time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if generation <= f.committed {
		return
	}
	f.progress.Holder = by.address
	if by == f.follower && at.After(f.progress.At) {
		f.progress.At = at
	}
}

func (f *Feed) putPack(ctx context.Context, patience time.Duration, to Follower, key string, pack io.Reader, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := to.putPack(ctx, key, pack, size); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.progress.Bytes += uint64(size)
	return nil
}

// ToFollower returns a Beside that spares the follower fetching one generation's packs, until it first fails to take one.
func (f *Feed) ToFollower() Beside {
	var failed atomic.Bool
	return func(ctx context.Context, key string, pack []byte) {
		to := f.to()
		if to != (Follower{}) && !failed.Load() && f.putPack(ctx, copyPatience, to, key, bytes.NewReader(pack), int64(len(pack))) != nil {
			failed.Store(true)
		}
	}
}
