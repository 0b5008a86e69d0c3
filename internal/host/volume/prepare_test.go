package volume

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

func TestPrepareSlowsAnActorThatKeepsChangingInodes(t *testing.T) {
	t.Parallel()
	const files = 4 * tightLimit / inodeSize
	v, im := newVolume(t, 1<<30)
	shell(t, v.Path(), fmt.Sprintf("seq %d | xargs touch", files))
	im.commit(t, v)

	// Until it is slowed, the actor changes every block of inodes before each flush.
	var slowed atomic.Bool
	var actor sync.WaitGroup
	defer actor.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	v.syncing = make(chan struct{})
	actor.Go(func() {
		for {
			for i := 1; i <= files && !slowed.Load(); i += page.Size / inodeSize {
				_ = os.Chmod(fmt.Sprint(v.Path(), "/", i), 0o600)
			}
			select {
			case <-v.syncing:
				v.syncing <- struct{}{}
			case <-ctx.Done():
				return
			}
		}
	})
	release, err := v.PrepareSlowing(ctx, func() { slowed.Store(true) })
	check(t, err)
	defer release()
	if left, err := v.countedFlush(ctx); err != nil || left > tightLimit {
		t.Errorf("%d KiB are left for the pause: %v", left>>10, err)
	}
}
