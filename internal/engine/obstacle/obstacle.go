// Package obstacle names what may stand in the way of a cut for a while: after an error that has one, the
// same request may succeed a moment later. Package policy decides what to do about each kind.
//
// The kinds are flat: none implies another. Wrap one with %w, and test for it with [errors.Is].
package obstacle

import (
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/base/pidns"
)

// A Kind is a class of obstacles with one remedy. It is an error.
type Kind int

// The kinds.
const (
	// Busy is any obstacle that passes only as the actor runs on.
	Busy Kind = iota + 1
	// SlowStop is a stop that ran past its limit. It comes with the threads that were late.
	SlowStop
	// Woken says that a sleeping thread, which a stop had left alone, has run.
	Woken
	// Exposed is a step that cannot be taken beside a sleeping thread which the outside could wake.
	Exposed
	// InVDSO comes with a thread that has stopped inside the vDSO, where only a kernel with the same one could resume it.
	InVDSO
	// Backlog comes with a process that will clear it by accepting or reading, if it runs a little longer than the others.
	Backlog
	// LongPause is a pause that had too much memory to copy. The next attempt slows the actor sooner and more.
	LongPause
	// GrowingPause is such a pause in a cut that may be long. Its limit grows, so attempts that follow one another end in success.
	GrowingPause
	// Searched is an attempt that has spent its time finding the watched files that the next one needs.
	Searched
	// SlowFlush is a flush of the volume that ran past its limit.
	SlowFlush
)

func (k Kind) Error() string {
	const busy = "the actor is busy"
	switch k {
	case Woken:
		return "a sleeping thread woke: " + busy
	case Exposed:
		return Woken.Error() + ", or could have"
	case InVDSO:
		return "a thread is inside the vDSO: " + busy
	case LongPause, GrowingPause:
		return "the pause would be long: " + busy
	case Searched:
		return "new inotify watches had to be found: " + busy
	default:
		return busy
	}
}

// An Obstacle is a kind with the threads or processes that cause it. It is an error that wraps the kind.
type Obstacle struct {
	Kind    Kind
	Threads []pidns.HostPID
}

// By returns an obstacle that those threads cause.
func (k Kind) By(threads ...pidns.HostPID) error { return &Obstacle{k, threads} }

func (o *Obstacle) Error() string { return o.Kind.Error() }
func (o *Obstacle) Unwrap() error { return o.Kind }

// In reports whether err has an obstacle of one of the kinds or, if none is given, of any.
func In(err error, kinds ...Kind) bool {
	if len(kinds) == 0 {
		return errors.As(err, new(Kind))
	}
	return slices.ContainsFunc(kinds, func(k Kind) bool { return errors.Is(err, k) })
}

// Threads returns those that cause the obstacles of that kind in err, which may join several.
func Threads(err error, kind Kind) (threads []pidns.HostPID) {
	switch e := err.(type) { //nolint:errorlint // This is the walk, and errors.As would end it at the first of any kind.
	case *Obstacle:
		if e.Kind == kind {
			return e.Threads
		}
	case interface{ Unwrap() error }:
		return Threads(e.Unwrap(), kind)
	case interface{ Unwrap() []error }:
		for _, part := range e.Unwrap() {
			threads = append(threads, Threads(part, kind)...)
		}
	}
	return threads
}
