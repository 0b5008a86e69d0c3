package volume

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

// bundles supplies blocks sixteen at a time. Once hold is set, it waits for that after the wanted ones.
type bundles struct {
	pages
	hold chan struct{}
}

func (bundles) watch() (stop func()) { return func() {} }

func (b bundles) order(o order, put func([]byte, uint64) error) error {
	const size = 16 * page.Size
	var all page.Ranges
	for _, r := range o.Want {
		all = all.Union(page.Ranges{{Start: r.Start / size * size, End: (r.End + size - 1) / size * size}})
	}
	return loadFirst(context.Background(), b.pages, o.Want, all, func(p []byte, off uint64) error {
		if b.hold != nil && len(o.Want.Intersect(page.Ranges{span(p, off)})) == 0 {
			<-b.hold
		}
		return put(p, off)
	})
}

func newBundledFetcher(t *testing.T, blocks uint64, hold chan struct{}) (read func(first, count uint64), _ *fetcher) {
	base := pages{}
	for n := range blocks {
		base[n*page.Size] = byte(n%255 + 1)
	}
	f := &fetcher{
		disk: newDisk(blocks*page.Size, make(memoryStorage, 2*blocks*page.Size), base.Present()),
		base: bundles{base, hold}, fail: func(err error) { t.Error(err) },
	}
	return func(first, count uint64) {
		p := make([]byte, count*page.Size)
		f.need(span(p, first*page.Size), func() {
			if err := f.disk.read(p, first*page.Size); err != nil {
				t.Error(err)
			}
		})
		for n := range count {
			if !bytes.Equal(p[n*page.Size:][:page.Size], bytes.Repeat([]byte{base[(first+n)*page.Size]}, page.Size)) {
				t.Errorf("block %d is wrong", first+n)
			}
		}
	}, f
}

func TestASmallReadDoesNotWaitForTheRestOfItsBundle(t *testing.T) {
	hold := make(chan struct{})
	read, f := newBundledFetcher(t, 32, hold)
	read(5, 2)
	close(hold)
	read(0, 1)
	if left := f.disk.missing(page.Range{End: f.disk.size}); left.Len() != 16*page.Size {
		t.Errorf("%v is missing", left)
	}
}

func TestSmallReadsAtOnceGetTheirBlocks(t *testing.T) {
	const blocks = 1024
	read, _ := newBundledFetcher(t, blocks, nil)
	var readers sync.WaitGroup
	for seed := range uint64(8) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				read(random.Uint64N(blocks-8), 1+random.Uint64N(8))
			}
		})
	}
	readers.Wait()
}
