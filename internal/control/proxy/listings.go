package proxy

import (
	"context"
	"errors"
	"sync"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/wire"
)

const (
	// A call that describes files may take maxListingCost bytes of memory. Of a tenant's
	// calls that take over smallListing, largeListings go on at a time, and the others wait.
	maxListingCost, smallListing, largeListings = 80 << 20, 256 << 10, 2
	// A file's description takes about fileCost apart from its text, and each key of its metadata entryCost.
	fileCost, entryCost = 256, 160
)

var errTooMany = connect.NewWireError(connect.CodeResourceExhausted, errors.New("the directory holds too many files: list it with a command"))

// listings bounds the memory that the descriptions of actors' files take. The zero value is ready, and goroutines may share it.
type listings struct {
	large sync.Map // From a tenant to a channel that holds a value for each of its large listings.
}

// open returns the function by which one call asks for more memory. That counts until ctx ends, when the answer has been sent.
func (l *listings) open(ctx context.Context, tenant string) (charge func(bytes int) error) {
	cost, large := 0, false
	return func(bytes int) error {
		if cost += bytes; cost > maxListingCost {
			return errTooMany
		}
		if cost <= smallListing || large {
			return nil
		}
		entry, _ := l.large.LoadOrStore(tenant, make(chan struct{}, largeListings))
		places := entry.(chan struct{})
		select {
		case places <- struct{}{}:
			large = true
			context.AfterFunc(ctx, func() { <-places })
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// costOf returns about what a description takes, itself and in the answer. Text that files share is sent for each.
func costOf(f *v1.File) int {
	cost := fileCost + textCost(f.Path) + textCost(f.Name) + textCost(f.Target) + textCost(f.Owner) + textCost(f.Group)
	for key, value := range f.Metadata {
		cost += entryCost + textCost(key) + textCost(value)
	}
	return cost
}

// textCost counts the copies of text that encoding makes.
func textCost(text string) int { return 2 * wire.JSONSize(text) }
