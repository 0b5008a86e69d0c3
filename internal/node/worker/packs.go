package worker

import (
	"maps"
	"net/http"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// actors returns nil if the worker's host is a stand-in, which takes no provisional cuts.
func (w *worker) actors() *actor.Host {
	if h, ok := w.host.(*realHost); ok {
		return h.actors
	}
	return nil
}

// A Pretender is a stand-in for a [Host] that reports cuts as if it sent them to followers and held those of others.
type Pretender interface {
	// SetFollowers takes the addresses of its actors' followers, by actor.
	SetFollowers(addresses map[string]string)
	holder
}

// A holder is what reports need of a worker's copies of others' actors.
type holder interface {
	Held() map[string]heads.HeldCut
	NewlyHeld() <-chan struct{}
}

// watchHeld makes a new report as soon as the worker has its first cut since it was named an instance's follower, as the owner may not live to tell of that.
// Reports do not ask the copies themselves, whose locks can wait for the disk.
func (w *worker) watchHeld() error {
	var copies holder
	if host := w.actors(); host != nil {
		copies = host.Replicas()
	} else if p, ok := w.host.(Pretender); ok {
		copies = p
	}
	for copies != nil {
		news := false
		select {
		case <-copies.NewlyHeld():
			news = true
		case <-time.After(timers.UntilBeat(time.Second)):
		case <-w.ctx.Done():
			return nil
		}
		held := copies.Held()
		w.mu.Lock()
		if !maps.EqualFunc(held, w.held, heads.HeldCut.Continues) { // Only a new leader needs the sequences.
			w.version++
			w.heldSince = w.version
		}
		w.held = held
		w.mu.Unlock()
		if news {
			w.hurry()
		}
	}
	return nil
}

// setFollowers takes the addresses of followers, by actor.
func (l *lives) setFollowers(addresses map[string]string) {
	followers := make(map[string]ship.Follower, len(addresses))
	for id, address := range addresses {
		followers[id] = l.peers.Follower(address, id)
	}
	if host := l.worker.actors(); host != nil {
		host.SetFollowers(followers)
	} else if p, ok := l.worker.host.(Pretender); ok {
		p.SetFollowers(addresses)
	}
}

// servePacks adds to mux all that takes packs from other workers.
func (w *worker) servePacks(mux *http.ServeMux) {
	server := ship.Server{Mux: mux, Guard: w.whileHealthy, Zone: w.Zone, Crossed: &w.crossed}
	server.ServeMoves(w.host.AddPack)
	if host := w.actors(); host != nil {
		server.ServeFollower(host.Replicas())
	}
}
