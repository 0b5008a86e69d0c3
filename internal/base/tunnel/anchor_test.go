package tunnel_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// download has an anchor send 50 MiB to a worker, and calls step each second with how much has arrived, until that returns false.
func download(t *testing.T, pool *tunnel.RetentionPool, mode tunnel.Mode, step func(worker *tunnel.Covered, arrived uint64, asked bool) bool) *tunnel.Anchor {
	far, actor, sent := tunnel.NewPipe(t.Context()), tunnel.NewPipe(t.Context()), make([]byte, 50<<20)
	_, _ = rand.Read(sent)
	var asked atomic.Bool
	anchor, worker := tunnel.NewAnchor(far, pool.Share()), tunnel.NewCovered(actor, mode, func() { asked.Store(true) })
	ctx, stop := context.WithCancel(t.Context())
	var parts sync.WaitGroup
	defer parts.Wait()
	defer actor.Reset()
	defer stop()
	a, b := net.Pipe()
	go far.Write(sent) //nolint:errcheck // Its reader counts.
	parts.Go(func() { _ = tunnel.Run(ctx, anchor, a, 0) })
	parts.Go(func() { _ = tunnel.Run(ctx, worker, b, 0) })
	parts.Go(func() {
		if got, _ := io.ReadAll(actor); !bytes.Equal(got, sent) {
			t.Errorf("%d bytes have arrived, and not those that were sent", len(got))
		}
	})
	for more := true; more; {
		time.Sleep(time.Second)
		_, arrived := actor.Offsets()
		more = step(worker, arrived, asked.Swap(false))
	}
	return anchor
}

func TestRetentionIsBoundedAndHoldsNothingBack(t *testing.T) {
	for size, want := range map[int]int{1 << 30: 4 << 20, 2 << 20: 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			pool := &tunnel.RetentionPool{Size: size}
			anchor := download(t, pool, tunnel.Retained, func(*tunnel.Covered, uint64, bool) bool { return false })
			if s := anchor.Standing(); pool.Used() != want || s.Offered-s.Retained != uint64(want) {
				t.Errorf("%d bytes are retained for %+v, want %d", pool.Used(), s, want)
			}
			if anchor.Close(); pool.Used() != 0 {
				t.Errorf("%d bytes outlive their stream", pool.Used())
			}
		})
	}
}

func TestDurableInputWaitsForCommitsAndAsksForThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, committed := &tunnel.RetentionPool{Size: 1 << 30}, uint64(0)
		download(t, pool, tunnel.Durable, func(worker *tunnel.Covered, arrived uint64, asked bool) bool {
			ahead := arrived - committed
			if ahead > 32<<20+tunnel.Window || uint64(pool.Used()) < ahead || ahead > 20<<20 && !asked {
				t.Errorf("%d bytes are not committed, %d are retained, and it has asked: %v", ahead, pool.Used(), asked)
			}
			committed = arrived
			worker.Committed(committed)
			return ahead > 0
		})
		if pool.Used() != 0 {
			t.Errorf("%d bytes are retained once all are committed", pool.Used())
		}
	})
}
