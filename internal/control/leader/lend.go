package leader

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// This file gives workers the keys of actors. They come with the leader's orders, so there is no call by which a worker could ask for any.

// lendTimeout bounds each wait for the sake of keys.
const lendTimeout = 2 * time.Second

// keysOf returns an actor's keys. They are zero if it has none or its head cannot be read: a worker that needs them then fails its order.
func (hs *Heads) keysOf(ctx context.Context, id string) keyring.Wrapped {
	if wrapped, ok := hs.wrapped.Load(id); ok {
		return wrapped.(keyring.Wrapped)
	}
	if _, some := hs.t.config.Keys.Newest(); !some {
		return keyring.Wrapped{}
	}
	if hs.ringReads.Acquire(ctx, 1) != nil {
		return keyring.Wrapped{}
	}
	defer hs.ringReads.Release(1)
	ctx, cancel := context.WithTimeout(ctx, lendTimeout)
	defer cancel()
	unlock, err := hs.rewrapping.Lock(ctx, id)
	if err != nil {
		return keyring.Wrapped{}
	}
	unlock()
	h, _ := hs.t.config.Repo.Heads.Get(ctx, id)
	hs.noteKeys(h)
	return h.Keys
}

// rewrap is [heads.Table.Rewrap], but refuses during a move that was ordered without keys, whose target could not open the head.
func (hs *Heads) rewrap(ctx context.Context, id string) error {
	unlock, err := hs.rewrapping.Lock(ctx, id)
	if err != nil {
		return err
	}
	defer unlock()
	_, lent := hs.wrapped.Load(id)
	if v, _ := hs.t.Actor(id); v.State == placement.StateMoving && !lent {
		return fmt.Errorf("%s gets its key once it has moved", v.Spec.Name)
	}
	return hs.t.config.Repo.Heads.Rewrap(ctx, id)
}

// ringOf returns the ring that those give, encoded, or nil.
func (hs *Heads) ringOf(ctx context.Context, id string) []byte {
	ring, _ := hs.t.config.Keys.Ring(id, hs.keysOf(ctx, id))
	return ring.Bytes()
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

// lendToTarget keeps the target of a move supplied until stop is called, if the source may be older than the actor's keys and so have none to pass on.
// The source is never sent them: only its own word says that it runs the actor.
func (hs *Heads) lendToTarget(ctx context.Context, id, address string) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if hs.keysOf(ctx, id).Late {
		hs.lend(ctx, id, address)
		go func() {
			for timers.Sleep(ctx, keyring.Linger/4) == nil {
				hs.lend(ctx, id, address)
			}
		}()
	}
	return stop
}
