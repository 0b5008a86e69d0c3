package ship

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/engine/fileref"
)

// copyPatience is how long a follower has to take a pack that is on its way to the store. That upload waits for it,
// except for mostUnawaited bytes at a time, so that a slow follower delays no small commit.
const copyPatience, mostUnawaited = time.Second, 8 << 20

// heldFor is how long a follower is trusted to keep a cut. It drops all of them unannounced if it restarts, or runs short of room.
const heldFor = 3 * time.Second

// A Source has what one instance's deliveries send. Goroutines may share it.
type Source interface {
	// OpenSpooled opens a pack of the spool, and returns its size.
	OpenSpooled(key string) (io.ReadCloser, int64, error)
	OpenHostFile(fileref.HostFile) (io.ReadCloser, error)
	// UnsavedHostFiles returns, by hash, the sizes of those files that the store is not known to hold.
	UnsavedHostFiles([]fileref.HostFile) map[string]int64
	// Sent hears of each pack of the spool that the follower has taken.
	Sent(bytes uint64)
}

// Progress is what a feed knows of its followers.
type Progress struct {
	// Address is that of the present follower, or empty.
	Address string
	// At is the instant of the provisional cut that the follower was last known to have, or zero.
	// It is zero if the store has that cut or a later one, and if a delivery has since failed or gone unanswered.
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
	// failing says that the last delivery has failed.
	failing   atomic.Bool
	unawaited *semaphore.Weighted

	mu       sync.Mutex // guards the rest
	follower Follower
	// newest is the delivery of the newest cut, or nil.
	newest   *Delivery
	progress Progress
	// held is the sequence of the cut at progress.At, and committed that of the last commit.
	held, committed uint64
	// since is the sequence of the first cut that the present follower has been offered, or 0.
	since uint64
	// confirmed is when the follower has taken that cut.
	confirmed time.Time
	// doubted says that the follower has refused a cut or been silent, and has taken none since.
	doubted bool
}

// NewFeed returns a feed without a follower. id is the actor's, for logs.
func NewFeed(id string, source Source) *Feed {
	return &Feed{id: id, source: source, unawaited: semaphore.NewWeighted(mostUnawaited)}
}

// SetFollower replaces the follower, and returns the last one.
func (f *Feed) SetFollower(to Follower) (old Follower) {
	f.mu.Lock()
	defer f.mu.Unlock()
	old, f.follower, f.progress.Address = f.follower, to, to.address
	if old != to {
		f.since, f.doubted = 0, false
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
	f.progress.At, f.held = time.Time{}, 0
}

// Committed says that the store has the cut with that sequence, and ahead that it still lacks a later one.
func (f *Feed) Committed(sequence uint64, ahead bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.committed = sequence
	if f.held <= sequence {
		f.progress.At, f.held = time.Time{}, 0
	}
	if !ahead {
		f.newest.Stop()
		f.progress.Holder = ""
	}
}

// StillHolds reports whether the follower has the cut with that sequence. If so, that cut counts as one of the given instant.
func (f *Feed) StillHolds(sequence uint64, at time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	holds := f.held == sequence && at.Sub(f.confirmed) < heldFor
	if holds && at.After(f.progress.At) {
		f.progress.At = at
	}
	return holds
}

// noteOffered records that a follower is being offered the cut with that sequence. It returns the first that it was since it was named.
func (f *Feed) noteOffered(to Follower, sequence uint64) (since uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if to != f.follower { // That delivery has been stopped.
		return 0
	}
	f.since = cmp.Or(f.since, sequence)
	return f.since
}

// noteTaken records that a follower has the whole cut with that sequence and instant.
func (f *Feed) noteTaken(by Follower, sequence uint64, at time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.doubted = f.doubted && by != f.follower
	if sequence <= f.committed {
		return
	}
	f.progress.Holder = by.address
	if by == f.follower && sequence > f.held {
		f.progress.At, f.held, f.confirmed = at, sequence, time.Now()
	}
}

// doubt records that a follower has refused a cut, or does not answer. It may have died, or have dropped its earlier cut for want of room.
func (f *Feed) doubt(by Follower) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if by == f.follower {
		f.progress.At, f.held, f.doubted = time.Time{}, 0, true
	}
}

// Blameless reports whether the follower answers, and takes packs about as fast as the worker's other followers do.
// If its cuts come late, the cause is then the owner's link or processors, and another follower would do no better.
func (f *Feed) Blameless() bool {
	f.mu.Lock()
	to, doubted := f.follower, f.doubted
	f.mu.Unlock()
	return to != Follower{} && !doubted && to.keepsPace()
}

func (f *Feed) putPack(ctx context.Context, to Follower, key string, pack io.Reader, size int64) error {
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
		to, size := f.to(), int64(len(pack))
		send := func(ctx context.Context, pack []byte) {
			ctx, cancel := context.WithTimeout(ctx, copyPatience)
			defer cancel()
			if f.putPack(ctx, to, key, bytes.NewReader(pack), size) != nil {
				failed.Store(true)
			}
		}
		switch {
		case to == (Follower{}) || failed.Load():
		case f.unawaited.TryAcquire(size):
			clone := bytes.Clone(pack)
			go func() {
				defer f.unawaited.Release(size)
				send(context.WithoutCancel(ctx), clone)
			}()
		default:
			send(ctx, pack)
		}
	}
}
