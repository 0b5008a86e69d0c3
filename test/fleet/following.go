package main

import (
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// cutEvery is how often an emulated actor says that it has sent its follower a cut.
const cutEvery = 2500 * time.Millisecond

// A following is what an emulated worker has been told of followers. It loads the leader as real ones do, but no cut is sent.
// So a takeover starts from the last commit, and spares the store the upload of a cut.
type following struct {
	news chan struct{}

	mu        sync.Mutex // guards the maps, which are replaced and never changed
	followers map[string]string
	held      map[string]heads.HeldCut
}

func newFollowing() *following { return &following{news: make(chan struct{}, 1)} }

// Follow claims a cut of each actor's first instance.
func (f *following) Follow(ids []string) {
	held := make(map[string]heads.HeldCut, len(ids))
	for _, id := range ids {
		held[id] = heads.HeldCut{CutID: heads.CutID{Epoch: 1}}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.held = held
	chans.Signal(f.news)
}

func (f *following) SetFollowers(addresses map[string]string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followers = addresses
}

func (f *following) Held() map[string]heads.HeldCut {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.held
}

func (f *following) NewlyHeld() <-chan struct{} { return f.news }

// pretend adds to an instance's status the cuts that a real one of its pace would have taken.
func (f *following) pretend(in *hollow, s *actor.Status, committed time.Time) {
	cuts := time.Since(in.began) / cutEvery
	s.Cuts, s.ChangedBytes = uint64(cuts), uint64(in.memory.rate*(cuts*cutEvery).Seconds())
	f.mu.Lock()
	defer f.mu.Unlock()
	if in.began.Add(cuts * cutEvery).After(committed) {
		s.CutHolder = f.followers[in.ID()]
	}
}
