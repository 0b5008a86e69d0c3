package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
)

// scattered gives an image's blocks as a store does: in no order, from several goroutines, in pieces of up to most blocks.
type scattered struct {
	*image
	most uint64
}

func (s scattered) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	random := rand.New(rand.NewPCG(1, 2))
	var pieces []page.Range
	for _, r := range s.Blocks.Intersect(want) {
		for r.Start < r.End {
			end := min(r.End, r.Start+(1+random.Uint64N(s.most))*page.Size)
			pieces, r.Start = append(pieces, page.Range{Start: r.Start, End: end}), end
		}
	}
	random.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
	f, err := os.Open(s.Path)
	if err != nil {
		return err
	}
	defer f.Close()
	var group errgroup.Group
	for first := range min(4, len(pieces)) {
		group.Go(func() (err error) {
			buffer := make([]byte, s.most*page.Size)
			for i := first; i < len(pieces) && err == nil; i += 4 {
				p := buffer[:pieces[i].Len()]
				_, err = f.ReadAt(p, int64(pieces[i].Start))
				err = errors.Join(err, ctx.Err(), put(p, pieces[i].Start))
			}
			return err
		})
	}
	return group.Wait()
}

func (s scattered) hurried(t testing.TB) Config {
	c := s.config(t)
	c.Base, c.Hurried, c.LoadAfter = func(context.Context) (page.Space, error) { return s, nil }, true, time.Hour
	return c
}

func TestALoadAtFullSpeedSparesWhatIsWrittenMeanwhile(t *testing.T) {
	t.Parallel()
	const size, chunk = 48 << 20, 16 << 10
	v, im := newVolume(t, 256<<20)
	want := writeRandom(t, v, "file", size)
	im.commit(t, v)
	c, wrote := scattered{im, 160}.hurried(t), make(chan struct{})
	c.Bulk = func(ctx context.Context) context.Context { <-wrote; return ctx } // The order has been made by then.
	begin := sync.OnceFunc(func() { close(wrote) })
	defer begin()
	restored := openVolume(t, c)
	f, err := os.OpenFile(restored.Path()+"/file", os.O_RDWR|os.O_SYNC, 0)
	check(t, err)
	defer f.Close()
	random, p := rand.New(rand.NewPCG(3, 4)), make([]byte, chunk)
	for i := range 200 {
		off := random.Int64N(size/chunk) * chunk
		if _, err := f.ReadAt(p, off); err != nil || !bytes.Equal(p, want[off:][:chunk]) {
			t.Fatalf("the chunk at %d is wrong: %v", off, err)
		}
		want[off]++
		_, err := f.WriteAt(want[off:][:chunk], off)
		if check(t, err); i == 100 {
			begin()
		}
	}
	eventually(t, "the volume has loaded itself", func() bool { return !restored.Fetching() })
	shell(t, restored.Path(), "dd if=file iflag=nocache count=0")
	expectFile(t, restored, "file", want)
}

func TestABulkAnswerThatFailsKeepsItsPiecesAndItsError(t *testing.T) {
	dir := t.TempDir()
	l, err := listen(dir, baseSocketFile)
	check(t, err)
	defer l.Close()
	w, err := dial(dir, baseSocketFile)
	check(t, err)
	defer w.Close()
	conn, err := l.Accept()
	check(t, err)
	defer conn.Close()
	out := newSender(conn.(*net.UnixConn), true)
	check(t, out.send([]byte("block"), 7), out.send([]byte("the store is down"), endOfPieces))
	var got string
	err = receiveAhead(w.in, func(p []byte, off uint64) error { got = fmt.Sprint(string(p), off); return nil })
	if got != "block7" || !strings.Contains(fmt.Sprint(err), "the store is down") {
		t.Errorf("got %q and %v", got, err)
	}
}

func TestALazyVolumeLoadsItselfOnceHalfOfItHasBeenRead(t *testing.T) {
	t.Parallel()
	v, im := newVolume(t, smallSize)
	few, most, rest := writeRandom(t, v, "few", 64<<10), writeRandom(t, v, "most", 16<<20), writeRandom(t, v, "rest", 8<<20)
	im.commit(t, v)
	c := im.config(t)
	c.Lazy, c.LoadAfter = true, 0
	v = openVolume(t, c)
	expectFile(t, v, "few", few)
	if answer, err := v.request(t.Context(), requestStatus); err != nil || !answer.Fetching {
		t.Fatalf("after a small read it needs no base: %v", err)
	}
	expectFile(t, v, "most", most)
	eventually(t, "it has loaded itself", func() bool {
		answer, err := v.request(t.Context(), requestStatus)
		return err == nil && !answer.Fetching
	})
	im.setDown(t, true)
	expectFile(t, v, "rest", rest)
}

// BenchmarkLoad restores a volume from a base that costs little, and then reads its files at random as a hot actor does.
// It reports the load's speed, and how long after it the reads take under a tenth of the time.
func BenchmarkLoad(b *testing.B) {
	const files, chunk, readsPerTick = 2048, 16 << 10, 240
	v, im := newVolume(b, benchSize)
	shell(b, v.Path(), fmt.Sprintf("tr '\\0' x </dev/zero | head -c %dM | split -b 1M -d -a 4 - f", files))
	im.commit(b, v)
	check(b, v.Close())
	for _, blocks := range []uint64{8, 128} {
		b.Run(fmt.Sprint(blocks*page.Size/2>>10, "KiB"), func(b *testing.B) {
			var loads, climbs []time.Duration
			for b.Loop() {
				began := time.Now()
				v := openVolume(b, scattered{im, blocks}.hurried(b))
				ctx, cancel := context.WithCancel(b.Context())
				var loaded atomic.Int64
				var helpers sync.WaitGroup
				helpers.Go(func() { _ = v.Load(ctx); loaded.Store(int64(time.Since(began))) })
				helpers.Go(func() { _ = v.Rewarm(ctx, benchSize) })
				for p, took := make([]byte, chunk), time.Hour; took > 10*time.Millisecond || loaded.Load() == 0; {
					tick := time.Now()
					for range readsPerTick {
						f, err := os.Open(fmt.Sprintf("%s/f%04d", v.Path(), rand.IntN(files)))
						check(b, err)
						_, err = f.ReadAt(p, rand.Int64N(64)*chunk)
						check(b, err, f.Close())
					}
					took = time.Since(tick)
					time.Sleep(100*time.Millisecond - took)
				}
				loads, climbs = append(loads, time.Duration(loaded.Load())), append(climbs, time.Since(began)-time.Duration(loaded.Load()))
				cancel()
				helpers.Wait()
				check(b, v.Close())
			}
			b.ReportMetric(files<<20/quantile(loads, 0.5)/1e6, "GB/s")
			b.ReportMetric(quantile(climbs, 0.5), "climb-ms")
		})
	}
}
