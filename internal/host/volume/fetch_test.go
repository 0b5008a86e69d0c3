package volume

import (
	"bytes"
	"context"
	"errors"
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

// answering is a base that a function speaks for.
type answering func(o order, put func([]byte, uint64) error) error

func (answering) watch() (stop func()) { return func() {} }

func (a answering) order(o order, put func([]byte, uint64) error) error { return a(o, put) }

// Once the load has ended, the worker has let go of the saved blocks, and has the image's at most.
func TestASmallReadThatTheLoadOvertakesGetsItsBlocks(t *testing.T) {
	saved := pages{0: 1}
	for name, afterwards := range map[string]answering{
		"no image":               func(order, func([]byte, uint64) error) error { return errors.New("the volume has no base") },
		"an image with others":   bundles{pages: pages{0: 2}}.order,
		"an image that has none": bundles{}.order,
	} {
		t.Run(name, func(t *testing.T) {
			f := &fetcher{disk: newDisk(page.Size, make(memoryStorage, 2*page.Size), saved.Present())}
			f.hurried.Store(true)
			want, got := bytes.Repeat([]byte{saved[0]}, page.Size), make([]byte, page.Size)
			f.base = answering(func(o order, put func([]byte, uint64) error) error {
				if f.done.Swap(true) {
					t.Fatal("it asks again for a block that is loaded")
				}
				check(t, f.putLast(want, 0))
				return afterwards(o, put)
			})
			if check(t, f.read(got, 0)); !bytes.Equal(got, want) {
				t.Errorf("the block holds %d, and %d was saved", got[0], want[0])
			}
		})
	}
}
