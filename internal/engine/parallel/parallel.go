// Package parallel shares many small steps of a pause among a few goroutines.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Each calls f for each item, on more goroutines only where each gets a share
// of so many items. It returns one of the errors.
func Each[T any](items []T, share int, f func(T) error) error {
	// Past this many, goroutines only contend for the kernel's locks.
	const most = 8
	var (
		next  atomic.Int64
		first atomic.Pointer[error]
		wg    sync.WaitGroup
	)
	work := func() {
		for first.Load() == nil {
			start := int(next.Add(int64(share))) - share
			if start >= len(items) {
				return
			}
			for _, item := range items[start:min(start+share, len(items))] {
				if err := f(item); err != nil {
					failure := err
					first.CompareAndSwap(nil, &failure)
					return
				}
			}
		}
	}
	for range min(len(items)/share, runtime.GOMAXPROCS(0), most) - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
	if err := first.Load(); err != nil {
		return *err
	}
	return nil
}

// All calls f for 0 to n-1 in parallel, waits for all, and returns the first error. The caller's goroutine takes part.
func All(n int, f func(i int) error) error {
	var next atomic.Int64
	work := func() (first error) {
		for i := next.Add(1); i <= int64(n); i = next.Add(1) {
			first = cmp.Or(first, f(int(i-1)))
		}
		return first
	}
	var others errgroup.Group
	for range min(n, 2*runtime.GOMAXPROCS(0)) - 1 {
		others.Go(work)
	}
	return cmp.Or(work(), others.Wait())
}
