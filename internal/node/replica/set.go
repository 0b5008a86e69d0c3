// Package replica keeps a worker's copies of actors that run elsewhere or sleep: those that it follows, those that are about to move here, and those that were suspended here.
//
// A copy is only a cache, and may be dropped at any time. It has packs on disk, and perhaps a mirror of the volume, preloaded memory, and the owner's provisional cut.
//
// Lock order:
//
//	Copy.stocking
//	  preloaded.mu, mirror.mu
//	    Set.mu
//	      the locks of a snapshot.Cache and of the capacity.Ledger
//
// following.mu is a leaf. A caller may hold its own locks for [Set.SetHere].
package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
)

// Config is what a set needs of its worker.
type Config struct {
	// Dir must be empty or absent.
	Dir       string
	Repo      *snapshot.Repo
	Ledger    *capacity.Ledger
	Wave      *restore.Wave
	Scheduler *sched.Scheduler
	HostFiles *fileref.Cache
	// Launch starts the helpers of an actor's next instance.
	Launch func(id string) *restore.Helpers
	// StoreHostFiles returns once the store holds the files with those hashes and sizes.
	StoreHostFiles func(context.Context, map[string]int64) error
}

// A Set is all the copies of one worker. Goroutines may share it.
type Set struct {
	Config
	ctx       context.Context
	following following
	newlyHeld chan struct{}
	billed    atomic.Bool
	// keeping is held while a suspended actor's copy is fetched, and mirroring while the mirror of one that is not hot is updated.
	keeping, mirroring *semaphore.Weighted

	mu     sync.Mutex // guards the rest, and the fields of each Copy that say so
	copies map[string]*Copy
	// here has the actors of which the worker has an instance.
	here map[string]bool
}

// New returns an empty set, whose copies last until ctx ends.
func New(ctx context.Context, c Config) *Set {
	return &Set{Config: c, ctx: ctx, newlyHeld: make(chan struct{}, 1), keeping: semaphore.NewWeighted(1), mirroring: semaphore.NewWeighted(1), copies: map[string]*Copy{}, here: map[string]bool{}}
}

// Run keeps the copies of followed actors up to date. It returns when the set's context ends.
func (s *Set) Run() {
	go s.renewHostFiles()
	s.keepFollowing()
}

// SetHere says whether the worker has an instance of an actor. While it has, the actor's copy neither changes under that instance nor expires.
func (s *Set) SetHere(id string, here bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if here {
		s.here[id] = true
	} else {
		delete(s.here, id)
	}
}
