package restore

import (
	"context"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A takeover's upload gives way to one that begins up to a second later for each takeoverBytes by which that is smaller.
const takeoverBytes = 10 << 20

// ForTakeover returns link as the upload of a follower's cut of so many bytes may use it. Small cuts go first.
// If they shared a slow link evenly, all their actors would stay unheard for long, and would miss their deadlines together.
func (w *Wave) ForTakeover(link blob.Link, bytes uint64) blob.Link {
	return takeoverLink{link, w, time.Now().Add(time.Duration(float64(bytes) / takeoverBytes * float64(time.Second)))}
}

type takeoverLink struct {
	blob.Link
	wave *Wave
	due  time.Time
}

func (l takeoverLink) Enter(ctx context.Context, size int) (time.Duration, func(blob.Result), error) {
	queue := l.wave.takeovers // It has one turn, which is to wait for the link itself.
	queue.Acquire(ctx, l.due)
	defer queue.Release()
	return l.Link.Enter(ctx, size)
}

// storingDelay ranks a takeover's upload behind the memory of all busy actors. Those stand still, while its own runs unheard.
const storingDelay = 2 * time.Second

// Storing gives the work on a takeover's frames its place in the wave, and half of the processors at most.
// With all of them, a neighbour's rebuild would wait for one at each of its many steps.
func (w *Wave) Storing(ctx context.Context) context.Context {
	return page.WithProcessors(ctx, func(ctx context.Context) func() {
		own := w.storers.after(0)(ctx)
		shared := w.decoders.after(storingDelay)(ctx)
		return func() { shared(); own() }
	})
}
