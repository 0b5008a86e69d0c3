package snapshot

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestForksThatShareADirectoryFetchTheirAncestorsPacksOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, repo, a := newActor(t)
		a.write("m", 0, 3000, 1)
		ref := a.save(t).Latest().Manifest
		var reads atomic.Int64
		store.SetFault(func(_ blobtest.Op, do func() error) error {
			reads.Add(1)
			time.Sleep(time.Millisecond)
			return do()
		})
		readsOf := func(forks int) int64 {
			var group errgroup.Group
			dir := t.TempDir()
			for i := range forks {
				group.Go(func() error {
					g, err := repo.Packs.WithInherited(dir, fmt.Sprint("fork-", i)).Open(bg, ref)
					if err != nil {
						return err
					}
					return g.Space("m").Load(bg, page.All(), func([]byte, uint64) error { return nil })
				})
			}
			must(t, group.Wait())
			return reads.Swap(0)
		}
		if one, ten := readsOf(1), readsOf(10); one == 0 || ten != one {
			t.Errorf("one fork made %d reads, and ten made %d", one, ten)
		}
	})
}
