// Package parallel shares many small steps of a pause among a few goroutines.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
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
