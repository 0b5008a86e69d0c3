// Package page is the vocabulary that the engine, the volume and the snapshot
// format share: named, sparse arrays of 4 KiB pages, called spaces.
//
// A page of a space is either present, with content that may be all zeros, or
// absent. The difference matters for private file mappings, where an absent page
// shows the file. All offsets and lengths are in bytes and multiples of [Size].
package page

import (
	"context"
	"io"
)

// Size is the size of a memory page and of a volume block.
const Size = 4096

// Ceil rounds n up to a whole number of pages.
func Ceil(n uint64) uint64 { return (n + Size - 1) &^ (Size - 1) }

// Floor rounds n down to a whole number of pages.
func Floor(n uint64) uint64 { return n &^ (Size - 1) }

// A Change takes one space from its last committed content to its content at a cut.
// A Change that has only a name keeps the space as it was.
type Change struct {
	Space string
	// Reset empties the space before the rest applies.
	Reset bool
	// Discarded pages become absent. It applies before Written.
	Discarded Ranges
	// Written pages take their content from Data.
	Written Ranges
	// Data reads any part of Written at its offset in the space. Goroutines may share it.
	Data io.ReaderAt
	// Borrowed pages, which are also Discarded, then take their content from other spaces.
	Borrowed []Loan
}

// A Loan is the pages that a space has at the same offsets as the space From has them, at the same cut.
// From does not itself borrow those. Later changes to either leave the other as it is.
type Loan struct {
	From  string
	Pages Ranges
}

// A Space is the saved content of one space. Goroutines may share it.
// Its methods verify what they read, and return an error before any wrong byte.
type Space interface {
	// Present lists the pages that are present.
	Present() Ranges
	// Read fills p from off. Absent pages read as zeros.
	Read(ctx context.Context, p []byte, off uint64) error
	// Load passes every present page inside want to put exactly once, in the order
	// that is fastest to fetch and from several goroutines. put must not keep p.
	Load(ctx context.Context, want Ranges, put func(p []byte, off uint64) error) error
	// Together returns want, and the other pages that fetching it brings at no further cost.
	Together(want Ranges) Ranges
}

type widthKey struct{}

// WithWidth returns a context under which a Load makes at most n requests at once.
func WithWidth(ctx context.Context, n int) context.Context {
	return context.WithValue(ctx, widthKey{}, n)
}

// Width returns how many requests a Load that would make most at once may make under ctx.
func Width(ctx context.Context, most int) int {
	if n, ok := ctx.Value(widthKey{}).(int); ok {
		return min(n, most)
	}
	return most
}

// A Turn waits until a bulk Load may fetch and decode its next few megabytes.
type Turn = func(context.Context) (done func())

type (
	turnKey      struct{}
	processorKey struct{}
)

// WithTurns makes each bulk Load under the result wait for its turns, or with nil for none.
func WithTurns(ctx context.Context, turn Turn) context.Context {
	return context.WithValue(ctx, turnKey{}, turn)
}

// AwaitTurn is the [Turn] of ctx, if it has one.
func AwaitTurn(ctx context.Context) (done func()) { return await(ctx, turnKey{}) }

// WithProcessors is like [WithTurns], for the part of a turn that follows its fetch.
func WithProcessors(ctx context.Context, turn Turn) context.Context {
	return context.WithValue(ctx, processorKey{}, turn)
}

// AwaitProcessor is that [Turn] of ctx, if it has one.
func AwaitProcessor(ctx context.Context) (done func()) { return await(ctx, processorKey{}) }

func await(ctx context.Context, key any) (done func()) {
	if turn, _ := ctx.Value(key).(Turn); turn != nil {
		return turn(ctx)
	}
	return func() {}
}

// A Source holds the spaces of one generation.
type Source interface {
	// Space returns the named space. One that the generation lacks is empty.
	Space(name string) Space
}
