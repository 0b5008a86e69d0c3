package tunnel

import "context"

// Answers lets a worker tell a far end's answer from bytes that it has sent before it had the actor's. Either function may be nil.
type Answers struct {
	// Holds is the forwarder's. It reports whether bytes that it has delivered have yet to reach the far end.
	Holds func() bool
	// Answered is the worker's. It hears that the far end had the stream up to offset when it spoke, or took its end.
	// A forwarder of version 5 says that of all that it has delivered.
	Answered func(offset uint64)
}

type answersKey struct{}

// WithAnswers returns a context under which [Run] uses a.
func WithAnswers(ctx context.Context, a Answers) context.Context {
	return context.WithValue(ctx, answersKey{}, a)
}
