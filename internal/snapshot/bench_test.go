package snapshot

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stet-run/stet/internal/page"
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
				g, err := repo.Open(bg, u.ref)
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
				cut.At = cut.At.Add(KeepFor / 12)
				u, err := a.Upload(bg, cut)
				must(b, err)
				_, err = a.Commit(bg, u, CommitOptions{})
				must(b, err)
				if i == 0 {
					first = u.Stats
				} else if later.StoredBytes += u.StoredBytes; i%12 == 0 {
					must(b, a.Sweep(bg))
				}
				var dirty []page.Range
				for range changed / run {
					start := random.Uint64N(size/run) * run
					for off := start; off < start+run; off += page.Size {
						data[off]++
					}
					dirty = append(dirty, page.Range{Start: start, End: start + run})
				}
				cut.Changes[0].Written = page.Normalize(dirty)
				later.ChangedBytes += cut.Changes[0].Written.Len()
			}
			must(b, a.Sweep(bg))
			report, err := repo.Check(bg, "a")
			must(b, err)
			b.ReportMetric(float64(later.StoredBytes)/float64(later.ChangedBytes)*size/float64(first.StoredBytes), "sent/changed")
			b.ReportMetric(float64(report.StoredBytes)/float64(first.StoredBytes), "stored/full")
			b.ReportMetric(float64(len(keys(b, store, "data/"))), "packs")
			b.ReportMetric(float64(len(a.base.layers)), "layers")
		})
	}
}
