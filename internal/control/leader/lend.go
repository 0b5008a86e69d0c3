package leader

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// This file gives workers the keys of actors. They come with the leader's orders, so there is no call by which a worker could ask for any.

// lendTimeout bounds each wait for the sake of keys.
const lendTimeout = 2 * time.Second

// ringOf returns an actor's ring, encoded. It returns nil if there is none or the head cannot be read: a worker that needs the ring then fails its order.
func (hs *Heads) ringOf(ctx context.Context, id string) []byte {
	keys := hs.t.config.Keys
	if _, some := keys.Newest(); !some {
		return nil
	}
	if wrapped, ok := hs.wrapped.Load(id); ok {
		ring, _ := keys.Ring(id, wrapped.(keyring.Wrapped)) // It has opened before.
		return ring.Bytes()
	}
	ctx, cancel := context.WithTimeout(ctx, lendTimeout)
	defer cancel()
	h, _ := hs.t.config.Repo.Heads.Get(ctx, id)
	hs.noteKeys(h)
	return h.Ring.Bytes()
}

// noteKeys spares later orders the reading of a head. An actor's ring never changes.
func (hs *Heads) noteKeys(h heads.Head) {
	if h.Ring == nil {
		return
	}
	hs.t.look(func(now time.Duration) {
		if _, listed := hs.t.sched.View(now, h.ID); listed {
			hs.wrapped.Store(h.ID, h.Keys)
		}
	})
}

// lend lets a worker read an actor that does not run. If that fails, so does the reading, which is then tried anew.
func (hs *Heads) lend(ctx context.Context, id, address string) {
	ring := hs.ringOf(ctx, id)
	if ring == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lendTimeout)
	defer cancel()
	if _, err := hs.t.config.Clients.Worker(address).Lend(ctx, connect.NewRequest(&v1.LendRequest{Keys: ring})); err != nil {
		slog.Warn("cannot give a reader an actor's keys", "actor", id, "worker", address, "error", err)
	}
}
