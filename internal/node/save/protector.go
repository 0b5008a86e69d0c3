package save

import "context"

// A Protector is a running instance, as those see it who hold back what a failover would undo.
// A moment is protected once the follower or the store has a cut that holds it. That promises nothing: a follower may lose its cut.
type Protector interface {
	// Now returns the present moment. Whatever the actor was seen to do before the call belongs to it.
	Now() Moment
	// Cheap reports whether Protect is likely to take only milliseconds.
	Cheap() bool
	// Urge has a cut begin soon, unless the actor has had its share of those, and reports that.
	Urge() bool
	// Protected returns the moment before which all are protected.
	Protected() Moment
	// Protect takes a cut, unless one under way holds m, and returns nil once m is protected. It fails if the actor is not cheap.
	Protect(ctx context.Context, m Moment) error
	// AwaitProtected asks for no cut. Once m is protected, it returns the moment before which all are.
	AwaitProtected(ctx context.Context, m Moment) (Moment, error)
}
