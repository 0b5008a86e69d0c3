package memory

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/host/stage"
)

// One goroutine reads a batch at a time. Those of a large copy fill a page table of the stage each, so that no two fight for its lock.
const smallBatch, largeBatch, largeCopy = 512 << 10, 2 << 20, 64 << 20

var errGone = fmt.Errorf("address space is gone: %w", obstacle.Busy)

// copiers is how many goroutines read one address space. More only fight over its lock.
func copiers() int { return min(runtime.GOMAXPROCS(0), 8) }

// atOnce is the turn of a copy that the actor waits for.
func atOnce() (done func()) { return func() {} }

// copyPages stages pages of a process, and returns those that could not be read, which
// are staged as zeros. It calls turn before each batch, and its result after.
func (t *Tracker) copyPages(ctx context.Context, s *space, from source, pages page.Ranges, turn func() (done func())) (page.Ranges, error) {
	batchSize := uint64(smallBatch)
	if pages.Len() >= largeCopy {
		batchSize = largeBatch
	}
	var mu sync.Mutex
	var unread []page.Range
	all := slices.Collect(pages.Batches(batchSize))
	var next atomic.Int64
	var out *pager
	if from.stopped == nil && from.live != nil && pages.Len() >= leastSwapped {
		out = t.newPager()
	}
	// Waking a thread costs as much as copying a hundred pages.
	err := parallel.All(min(copiers(), (len(all)+1)/2), func(int) error {
		for n := next.Add(1); n <= int64(len(all)) && ctx.Err() == nil; n = next.Add(1) {
			cold := out.fetch(s, all[n-1])
			done, r := turn(), reader{source: from}
			err := t.stage.Fill(s.name, all[n-1], func(places []stage.Place) {
				r.read(places)
				for _, p := range places {
					t.frames.note(p.Data, p.Offset)
					s.filePages.note(p)
				}
			})
			done()
			if err != nil || r.err != nil {
				next.Store(int64(len(all)))
				return cmp.Or(r.err, err)
			}
			if out.send(s, cold); len(r.unread) > 0 {
				mu.Lock()
				unread = append(unread, r.unread...)
				mu.Unlock()
			}
		}
		return nil
	})
	return page.Normalize(unread), cmp.Or(err, ctx.Err())
}
