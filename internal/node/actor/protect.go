package actor

import (
	"context"
	"errors"
)

// This file gets a cut off the worker ahead of its time, for those who would rather not let the outside hear what a failover would undo.
// It promises nothing: a follower may lose what it has taken. What must be durable uses [saver.Save].

// ErrUnprotected means that no cut is about to hold a moment.
var ErrUnprotected = errors.New("the actor cannot be cut at once")

// Cheap reports whether [saver.Protect] is likely to take only milliseconds. An actor that keeps using that is not cheap for long.
func (in *saver) Cheap() bool { return in.joined.Load() && in.client().Cheap() }

// Urge has a cut begin soon after the call, unless the actor has had its share of those, and reports that. It does not wait.
func (in *saver) Urge() bool { return in.joined.Load() && in.client().Urge() }

// Protect returns nil once the follower or the store has a cut that holds the moment m, and takes one unless one under way does.
// It returns [ErrUnprotected] if the actor is not cheap, or a cut or its delivery fails. The caller bounds the wait with ctx.
func (in *saver) Protect(ctx context.Context, m Moment) error {
	setbacks := in.setbacks.Load()
	for urged := false; ; urged = true {
		woken := in.protected.pending(m)
		switch {
		case woken == nil:
			return nil
		case in.setbacks.Load() != setbacks, !urged && !in.urgeFor(m):
			return ErrUnprotected
		}
		select {
		case <-woken:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-in.ctx.Done():
			return context.Cause(in.ctx)
		}
	}
}

// Protected returns the moment before which the follower or the store has all.
func (in *saver) Protected() Moment { return in.protected.reached() }

// AwaitProtected is [saver.AwaitSaved] for cuts that the follower or the store has.
func (in *saver) AwaitProtected(ctx context.Context, m Moment) (Moment, error) {
	return in.protected.await(ctx, m)
}

// urgeFor reports whether a cheap cut that holds m is under way or about to be.
func (in *saver) urgeFor(m Moment) bool {
	return in.Cheap() && (in.Now() > m || in.Urge())
}

// noteSetback ends the calls of Protect that are waiting.
func (in *saver) noteSetback() {
	in.setbacks.Add(1)
	in.protected.commit(0)
}
