package snapshot

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// sample returns memory of which half is random with so many bits a byte, like the workloads'.
func sample(size int, bits uint) []byte {
	p := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(p)
	for i := range p {
		if p[i] &= 1<<bits - 1; i&32 != 0 {
			p[i] = byte(65 + i&31)
		}
	}
	return p
}

func whole(data []byte) Cut {
	return Cut{Changes: []page.Change{{Space: "m", Written: page.Ranges{{End: uint64(len(data))}}, Data: bytes.NewReader(data)}}}
}

func BenchmarkUploadAndLoad(b *testing.B) {
	for _, bits := range []uint{4, 8} {
		data := sample(256<<20, bits)
		_, repo, a := newActor(b)
		u, err := a.Upload(bg, whole(data))
		must(b, err)
		b.Run(fmt.Sprint("upload/bits=", bits), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_, _, a := newActor(b)
				_, err := a.Upload(bg, whole(data))
				must(b, err)
			}
			b.ReportMetric(float64(len(data))/float64(u.StoredBytes), "ratio")
		})
		b.Run(fmt.Sprint("load/bits=", bits), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				g, err := repo.Packs.Open(bg, u.ref)
				must(b, err)
				must(b, g.Space("m").Load(bg, page.All(), func([]byte, uint64) error { return nil }))
			}
		})
	}
}

// BenchmarkHistory commits scattered changes to a 1 GiB space, and reports what each
// stored byte of change costs in uploads, and what is stored in the end.
func BenchmarkHistory(b *testing.B) {
	const size, run = 1 << 30, 4 * page.Size
	data := sample(size, 4)
	for _, changed := range []int{1 << 20, 25 << 20} {
		b.Run(fmt.Sprint("MiB=", changed>>20), func(b *testing.B) {
			store, repo, a := newActor(b)
			random := rand.New(rand.NewPCG(1, 2))
			cut := whole(data)
			var first, later Stats
			for i := 0; b.Loop(); i++ {
				cut.At = cut.At.Add(heads.KeepFor / 12)
				u, err := a.Upload(bg, cut)
				must(b, err)
				_, err = a.Commit(bg, u, CommitOptions{})
				must(b, err)
				if i == 0 {
					first = u.Stats
				} else if later.StoredBytes += u.StoredBytes; i%12 == 0 {
					must(b, a.Sweep(bg))
				}
				cut.Changes[0].Written = scribble(random, data, run, changed/run)
				later.ChangedBytes += cut.Changes[0].Written.Len()
			}
			must(b, a.Sweep(bg))
			stored, err := repo.GC.Stored(bg, "a")
			must(b, err)
			b.ReportMetric(float64(later.StoredBytes)/float64(later.ChangedBytes)*size/float64(first.StoredBytes), "sent/changed")
			b.ReportMetric(float64(stored)/float64(first.StoredBytes), "stored/full")
			b.ReportMetric(float64(len(keys(b, store, "data/"))), "packs")
			b.ReportMetric(float64(len(a.base.layers)), "layers")
		})
	}
}

// An agent changes so many bytes a second at random, an eighth of them in its files. Its data has so many random bits in every other byte.
type agent struct {
	memory, files, rate int
	bits                uint
	interval            time.Duration
}

// BenchmarkAgentHistory commits what an agent changes in each interval, on a clock of its own. The hot one
// has a sixteenth of the full size. Run it with -benchtime 10x and 2000x.
func BenchmarkAgentHistory(b *testing.B) {
	for name, a := range map[string]agent{
		"hot":     {64 << 20, 320 << 20, 300 << 20 / 16, 8, 262 * time.Millisecond},
		"slowhot": {64 << 20, 320 << 20, 300 << 20 / 16, 8, 5 * time.Second},
		"typical": {200 << 20, 200 << 20, 5 << 20, 4, 650 * time.Millisecond},
	} {
		b.Run(name, a.history)
	}
}

func (of agent) history(b *testing.B) {
	const chunk = 4 * page.Size
	interval := of.interval
	writes := int(float64(of.rate) * interval.Seconds() / chunk)
	spaces := []struct {
		name   string
		data   []byte
		writes int
	}{{"memory", sample(of.memory, of.bits), writes * 7 / 8 * 5 / 4}, {"files", sample(of.files, of.bits), writes / 8}} // A chunk of memory lies across five pages.
	store, _, a := newActor(b)
	random := rand.New(rand.NewPCG(1, 2))
	cut := Cut{Patchable: plenty}
	for i, s := range spaces {
		cut.Changes = append(cut.Changes, whole(s.data).Changes[0])
		cut.Changes[i].Space = s.name
	}
	var most, sent uint64
	for b.Loop() {
		cut.At = cut.At.Add(interval)
		u, err := a.Upload(bg, cut)
		must(b, err)
		_, err = a.Commit(bg, u, CommitOptions{})
		must(b, err)
		moved, err := a.Compact(bg)
		must(b, err)
		var stored uint64
		for o, err := range store.List(bg, "data/") {
			must(b, err)
			stored += uint64(o.Size)
		}
		if most = max(most, stored); u.Generation > 1 {
			sent += u.StoredBytes + moved
		}
		must(b, a.Sweep(bg))
		for i, s := range spaces {
			cut.Changes[i].Written = scribble(random, s.data, chunk, s.writes)
		}
	}
	b.ReportMetric(float64(most)/float64(len(spaces[0].data)+len(spaces[1].data)), "stored/live")
	b.ReportMetric(float64(sent)/1e6/float64(b.N-1)/interval.Seconds(), "MB/s-sent")
	b.ReportMetric(float64(len(a.base.manifest.Packs)), "packs")
	for _, s := range spaces {
		frames := map[*format.Frame]bool{}
		var fetched uint64
		for _, e := range a.base.index[s.name] {
			if !frames[e.Frame] {
				frames[e.Frame], fetched = true, fetched+uint64(e.Frame.Pages)*page.Size
			}
		}
		b.ReportMetric(float64(fetched)/float64(len(s.data)), s.name+"-fetched/live")
	}
}

// scribble changes every part of n random chunks of data, and returns where they are.
func scribble(random *rand.Rand, data []byte, chunk uint64, n int) page.Ranges {
	dirty := make([]page.Range, n)
	for i := range dirty {
		start := random.Uint64N(uint64(len(data))/chunk) * chunk
		dirty[i] = page.Range{Start: start, End: start + chunk}
		for off := start; off < start+chunk; off += format.PartSize {
			data[off]++
		}
	}
	return page.Normalize(dirty)
}

// BenchmarkScattered loads 128 MiB in which each of 100 generations has changed a byte in a tenth of the
// pages, as a database does. It reports what a generation sent, and what a load and one page's fault ask for.
func BenchmarkScattered(b *testing.B) {
	const size, generations = 128 << 20, 100
	for _, patchable := range []uint64{0, size} {
		data, random := sample(size, 8), rand.New(rand.NewPCG(1, 2))
		store, _, a := newActor(b)
		cut := whole(data)
		cut.Patchable = func(string) uint64 { return patchable }
		var sent uint64
		for i := range generations {
			cut.At = cut.At.Add(heads.KeepFor / 12)
			u, err := a.Upload(bg, cut)
			must(b, err)
			_, err = a.Commit(bg, u, CommitOptions{})
			must(b, err)
			if i >= generations/2 {
				sent += u.StoredBytes
			}
			dirty := make([]page.Range, size/page.Size/10)
			for j := range dirty {
				off := random.Uint64N(size)
				data[off]++
				dirty[j] = page.Range{Start: page.Floor(off), End: page.Floor(off) + page.Size}
			}
			cut.Changes[0].Written = page.Normalize(dirty)
		}
		var requests atomic.Int64
		store.SetFault(func(_ blobtest.Op, apply func() error) error { requests.Add(1); return apply() })
		space := a.opened().Space("m")
		for name, want := range map[string]func() page.Ranges{
			"all":   page.All,
			"fault": func() page.Ranges { return space.Together(span(random.Uint64N(size/page.Size), 1)) },
		} {
			b.Run(fmt.Sprint("patches=", patchable > 0, "/", name), func(b *testing.B) {
				requests.Store(0)
				var loaded atomic.Int64
				for b.Loop() {
					must(b, space.Load(bg, want(), func(p []byte, _ uint64) error { loaded.Add(int64(len(p))); return nil }))
				}
				b.ReportMetric(float64(sent)/1e6/(generations/2), "MB-sent")
				b.ReportMetric(float64(requests.Load())/float64(b.N), "requests/op")
				b.ReportMetric(float64(loaded.Load())/page.Size/float64(b.N), "pages/op")
			})
		}
	}
}

// A sink is a store that forgets packs.
type sink struct{ blob.Store }

func (sink) Put(context.Context, string, []byte, blob.Condition) (string, error) { return "", nil }

// BenchmarkStoringAFollowersCut has the follower's own work for the cut of an actor that rewrites runs of four pages. It sends nothing.
func BenchmarkStoringAFollowersCut(b *testing.B) {
	const size = 64 << 10
	p, random := newPair(b), rand.New(rand.NewPCG(1, 2))
	p.follower = NewRepo(sink{p.store}).NewCache("a", p.cacheDir, &tally{memory: 4 << 30})
	for cut := range uint64(12) {
		for range size / 10 {
			p.write("m", random.Uint64N(size), 4, 4*cut+2)
		}
		p.deliver(p.spoolCut())
	}
	cut := p.claim()
	var stats Stats
	for b.Loop() {
		var err error
		_, stats, err = p.follower.Store(bg, p.storedHead(), cut, blob.Direct)
		must(b, err)
	}
	b.SetBytes(int64(stats.StoredBytes))
	b.ReportMetric(float64(stats.StoredBytes)/1e6, "MB-stored")
	b.ReportMetric(float64(p.follower.Spooled())/1e6, "MB-spooled")
}
