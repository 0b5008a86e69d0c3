package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Threads that are late for a stop of the longest limit are stopped first, while the rest of the actor runs. They get
// firstTardyLimit, and twice as long after each failure. The last limit is longer than the kernel takes to call a task hung.
const firstTardyLimit, lastTardyLimit = 10 * time.Second, 160 * time.Second

// A tardiness is what has been learnt of late threads since the last cut.
type tardiness struct {
	tids    []pidns.HostPID
	limit   time.Duration // 0 until they have been waited for.
	awaited atomic.Bool   // A stop is waiting for them. Whoever has the tree's token may read it.
}

func (t *tardiness) forget() { t.tids, t.limit = nil, 0 }

// describe has a stop with those options wait for them, if it is time for that.
func (t *tardiness) describe(o *tracee.Options) {
	if o.Tardy = nil; o.Limit == lastLimit {
		o.Tardy, o.TardyLimit = t.tids, cmp.Or(t.limit, firstTardyLimit)
	}
}

// note takes the outcome of such a stop.
func (t *tardiness) note(o tracee.Options, err error) {
	slow, ok := errors.AsType[*tracee.SlowError](err)
	if !ok {
		return
	}
	if slices.ContainsFunc(slow.Tids, func(tid pidns.HostPID) bool { return slices.Contains(o.Tardy, tid) }) {
		t.limit = min(2*o.TardyLimit, lastTardyLimit)
	}
	t.tids = slices.Compact(slices.Sorted(slices.Values(slices.Concat(o.Tardy, slow.Tids))))
}

// stepAside gives up the token and opens the streams during wait, so that commands and alarms are not held up.
// The pause has the token again afterwards, even after an error.
func (p *pause) stepAside(ctx context.Context, wait func()) error {
	t := p.tree
	t.tardy.awaited.Store(true)
	defer t.tardy.awaited.Store(false)
	p.unlock()
	p.over = nil
	wait()
	t.tracing <- struct{}{}
	if err := t.checkRunnable(); err != nil {
		return err
	} else if err := t.shutStreams(ctx); err != nil {
		return err
	}
	p.over = make(chan struct{})
	return nil
}
