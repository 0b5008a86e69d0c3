package restore

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

const (
	// A takeover's upload gives way to one that begins up to a second later for each takeoverBytes by which that is smaller.
	takeoverBytes = 10 << 20
	// storingDelay ranks a large upload behind the memory of all busy actors. Those stand still, while its own runs unheard.
	storingDelay = 2 * time.Second
)

// A Takeover is the place in the wave of the upload of a follower's cut. It implements [blob.Link], and goroutines may share it.
//
// Small cuts go first. If all shared the link and the processors evenly, all their actors would stay unheard for long.
// See journal/takeover-upload.md.
type Takeover struct {
	blob.Link
	// Done ends the upload. Until then the wave is not calm.
	Done func()

	wave  *Wave
	bytes uint64
	// delay ranks it among the uploads, and due is so much after its start.
	delay time.Duration
	due   time.Time
	// The rest adds up its requests, and the nanoseconds for which its goroutines have waited.
	puts, forProcessors, forLink, forStore atomic.Int64
}

// NewTakeover begins the upload on link of a cut of so many bytes.
func (w *Wave) NewTakeover(link blob.Link, bytes uint64) *Takeover {
	delay := time.Duration(float64(bytes) / takeoverBytes * float64(time.Second))
	w.uploads.Add(1)
	done := sync.OnceFunc(func() { w.uploads.Add(-1) })
	return &Takeover{Link: link, Done: done, wave: w, bytes: bytes, delay: delay, due: time.Now().Add(delay)}
}

// Enter implements [blob.Link].
func (t *Takeover) Enter(ctx context.Context, size int) (time.Duration, func(blob.Result), error) {
	began, queue := time.Now(), t.wave.takeovers // It has one turn, which is to wait for the link itself.
	queue.Acquire(ctx, t.due)
	grace, leave, err := t.Link.Enter(ctx, size)
	queue.Release()
	entered := time.Now()
	t.forLink.Add(int64(entered.Sub(began)))
	return grace, func(result blob.Result) {
		t.puts.Add(1)
		t.forStore.Add(int64(time.Since(entered)))
		leave(result)
	}, err
}

// Ranked gives the work on the cut's frames its turns at the processors. It is encoded ahead of all routine cuts.
// The store's nodes code its packs, which spares the worker over half of what it would send.
func (t *Takeover) Ranked(ctx context.Context) context.Context {
	turn := t.turn()
	ctx = edf.WithDue(blob.Spread(ctx), func() time.Time { return time.Time{} })
	return page.WithProcessors(ctx, func(ctx context.Context) func() {
		began := time.Now()
		defer func() { t.forProcessors.Add(int64(time.Since(began))) }()
		return turn(ctx)
	})
}

// turn puts a small cut ahead of the loads that began with the standbys: it is less work than one of them, and its commit can then
// overlap them. Large ones go ahead too with a quarter of the processors, since a link that stands idle cannot make up for that later.
// They get another quarter if memory leaves it. With all, a neighbour's rebuild would wait for one at each of its many steps.
func (t *Takeover) turn() page.Turn {
	if t.bytes <= hotMemory {
		return t.wave.decoders.after(-longestYield)
	}
	storer := t.wave.storers.after(t.delay)
	return func(ctx context.Context) func() {
		if t.wave.feeders.TryAcquire(1) {
			shared := t.wave.decoders.after(-longestYield)(ctx)
			return func() { shared(); t.wave.feeders.Release(1) }
		}
		own := storer(ctx)
		shared := t.wave.decoders.after(storingDelay)(ctx)
		return func() { shared(); own() }
	}
}

// LogValue says what the upload has waited for: in all for processors and for room on the link, and on average for the answer to each of its puts.
func (t *Takeover) LogValue() slog.Value {
	span := func(name string, nanoseconds int64) slog.Attr {
		return slog.Duration(name, time.Duration(nanoseconds).Round(time.Millisecond))
	}
	return slog.GroupValue(span("processors", t.forProcessors.Load()), span("link", t.forLink.Load()), span("put", t.forStore.Load()/max(1, t.puts.Load())), slog.Int64("puts", t.puts.Load()))
}
