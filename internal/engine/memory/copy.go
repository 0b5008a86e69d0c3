package memory

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/host/stage"
)

// batchSize is how much one goroutine reads before it hands over to the stage.
const batchSize = 512 << 10

var (
	buffers = sync.Pool{New: func() any { p := stage.Buffer(batchSize); return &p }}
	errGone = fmt.Errorf("address space is gone: %w", obstacle.Busy)
)

// copiers is how many goroutines read one address space. More only fight over its lock.
func copiers() int { return min(runtime.GOMAXPROCS(0), 8) }

// copyPages stages pages from the mem file of a process, and returns those that
// could not be read. It calls turn before each batch.
//
// process_vm_readv would be faster, but it pins pages, and pinning gives the
// process its own copy of a page that it shares with a fork.
func copyPages(ctx context.Context, st *stage.Stage, name string, mem int, pages page.Ranges, turn func()) (page.Ranges, error) {
	var mu sync.Mutex
	var unread []page.Range
	all := slices.Collect(pages.Batches(batchSize))
	var next atomic.Int64
	// Waking a thread costs as much as copying a hundred pages.
	err := parallel.All(min(copiers(), (len(all)+1)/2), func(int) error {
		buf := buffers.Get().(*[]byte)
		defer buffers.Put(buf)
		for n := next.Add(1); n <= int64(len(all)) && ctx.Err() == nil; n = next.Add(1) {
			turn()
			batch := all[n-1]
			read, err := readBatch(mem, batch, *buf)
			if err == nil {
				err = st.WritePages(name, read, (*buf)[:read.Len()])
			}
			if err != nil {
				next.Store(int64(len(all)))
				return err
			}
			if read.Len() < batch.Len() {
				mu.Lock()
				unread = append(unread, batch.Subtract(read)...)
				mu.Unlock()
			}
		}
		return nil
	})
	return page.Normalize(unread), cmp.Or(err, ctx.Err())
}

// readBatch packs the readable pages of batch into buf, and returns them.
func readBatch(mem int, batch page.Ranges, buf []byte) (page.Ranges, error) {
	read := make(page.Ranges, 0, len(batch))
	for _, r := range batch {
		for r.Len() > 0 {
			n, err := unix.Pread(mem, buf[:r.Len()], int64(r.Start))
			switch {
			case err == unix.EINTR:
			case err == unix.EIO:
				r.Start += page.Size
			case err != nil:
				return nil, fmt.Errorf("read memory: %w", err)
			case n == 0:
				return nil, errGone
			default:
				read = read.Append(page.Range{Start: r.Start, End: r.Start + uint64(n)})
				r.Start, buf = r.Start+uint64(n), buf[n:]
			}
		}
	}
	return read, nil
}
