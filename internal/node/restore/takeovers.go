package restore

import (
	"context"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A takeover's upload gives way to one that begins up to a second later for each takeoverBytes by which that is smaller.
const takeoverBytes = 10 << 20

// ForTakeover returns link as the upload of a follower's cut of so many bytes may use it. Small cuts go first.
// If they shared a slow link evenly, all their actors would stay unheard for long, and would miss their deadlines together.
func (w *Wave) ForTakeover(link blob.Link, bytes uint64) blob.Link {
	return takeoverLink{link, &w.takeovers, time.Now().Add(time.Duration(float64(bytes) / takeoverBytes * float64(time.Second)))}
}

type takeoverLink struct {
	blob.Link
	// queue has one turn, which is to wait for the link itself.
	queue *turns
	due   time.Time
}

func (l takeoverLink) Enter(ctx context.Context, size int) (time.Duration, func(blob.Result), error) {
	l.queue.await(ctx, l.due)
	defer l.queue.update(func() { l.queue.free++ })
	return l.Link.Enter(ctx, size)
}
