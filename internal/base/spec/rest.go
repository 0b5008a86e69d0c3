package spec

import (
	"time"
)

// A Rest says why an actor is suspended. Each holds it more firmly than the one before. Heads store these numbers.
type Rest int

const (
	// Asleep actors were idle. Their timers and any use wake them.
	Asleep Rest = iota
	// Paused actors were suspended by a user or at their expiry. No timer wakes them.
	Paused
	// Kept actors are paused, and their lifetime is stopped.
	Kept
)

// AtRest returns the spec that is stored with a suspension, so that leaders of every release honour its reason.
func (a Actor) AtRest(why Rest) Actor {
	if why >= Paused {
		a.WakeAt = time.Time{}
	}
	if why == Kept {
		a.Expires = time.Time{}
	}
	return a
}

// LifetimeStopped reports whether the actor has a lifetime that counts anew once it runs.
func (a Actor) LifetimeStopped() bool { return a.Lifetime != 0 && a.Expires.IsZero() }
