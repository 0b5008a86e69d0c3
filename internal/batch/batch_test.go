package batch_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	mrand "math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/blob"
	"github.com/stet-run/stet/internal/blob/blobtest"
	"github.com/stet-run/stet/internal/page"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/spec"
)

var bg = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type noise struct{}

func (noise) ReadAt(p []byte, _ int64) (int, error) { return rand.Read(p) }

func save(w *snapshot.Writer, written page.Ranges) (snapshot.Head, error) {
	u, err := w.Upload(bg, snapshot.Cut{At: time.Now(), Changes: []page.Change{{Space: "m", Written: written, Data: noise{}}}})
	if err != nil {
		return snapshot.Head{}, err
	}
	return w.Commit(bg, u, snapshot.CommitOptions{})
}

func writerOf(repo *snapshot.Repo, h snapshot.Head) *snapshot.Writer {
	w, _, err := repo.NewWriter(bg, h)
	return must(w, err)
}

// A takeover races the commits of its actor and of that one's neighbours.
func TestTakeoverKeepsWhatWasAcknowledgedAndFencesOnlyItsActor(t *testing.T) {
	t.Setenv("STET_COMMIT_WINDOW", "20ms")
	store, a, b := blobtest.NewMemory(), snapshot.Owner{Node: "a", Lease: "1"}, snapshot.Owner{Node: "b", Lease: "1"}
	node, other := snapshot.NewRepo(store), snapshot.NewRepo(store)
	acked := make([]uint64, 8)
	var wg sync.WaitGroup
	for i := range acked {
		w := writerOf(node, must(node.Create(bg, fmt.Sprint(i), spec.Actor{}, a)))
		wg.Go(func() {
			for n := uint64(0); ; n++ {
				h, err := save(w, page.Ranges{{Start: n * page.Size, End: (n + 1) * page.Size}})
				if err != nil {
					if !errors.Is(err, snapshot.ErrFenced) {
						t.Error(err)
					}
					return
				}
				acked[i] = h.Generation
			}
		})
	}
	var taken []snapshot.Head
	for i := range acked {
		time.Sleep(50 * time.Millisecond)
		taken = append(taken, must(other.Takeover(bg, fmt.Sprint(i), a, b)))
		must(0, other.Collect(bg))
	}
	wg.Wait()
	for i, h := range taken {
		if r := must(snapshot.NewRepo(store).Check(bg, h.ID)); h.Generation != acked[i] || len(r.Problems) > 0 {
			t.Errorf("actor %d was taken at %d, acknowledged at %d: %v", i, h.Generation, acked[i], r.Problems)
		}
		must(0, errors.Join(other.Remove(bg, h.ID), other.Sweep(bg, h.ID)))
	}
	must(0, other.Collect(bg))
	if left := stored(store, "bundles/") + stored(store, "data/"); left > 0 {
		t.Errorf("%d bytes are left", left)
	}
}

func stored(s blob.Store, prefix string) (n int64) {
	for o, err := range s.List(bg, prefix) {
		n += must(o, err).Size
	}
	return n
}

// A meter counts requests, under a prefix of its own.
type meter struct {
	blob.Store
	prefix                      string
	puts, gets, deletes, volume atomic.Int64
}

func (m *meter) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	m.puts.Add(1)
	m.volume.Add(int64(len(data)))
	return m.Store.Put(ctx, m.prefix+key, data, cond)
}

func (m *meter) Get(ctx context.Context, key string) ([]byte, string, error) {
	m.gets.Add(1)
	return m.Store.Get(ctx, m.prefix+key)
}

func (m *meter) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	m.gets.Add(1)
	return m.Store.ReadAt(ctx, m.prefix+key, p, off)
}

func (m *meter) Delete(ctx context.Context, key string) error {
	m.deletes.Add(1)
	return m.Store.Delete(ctx, m.prefix+key)
}

func (m *meter) List(ctx context.Context, prefix string) iter.Seq2[blob.Object, error] {
	m.puts.Add(1) // S3 prices it as one.
	return func(yield func(blob.Object, error) bool) {
		for o, err := range m.Store.List(ctx, m.prefix+prefix) {
			if o.Key = string(bytes.TrimPrefix([]byte(o.Key), []byte(m.prefix))); !yield(o, err) {
				return
			}
		}
	}
}

// BenchmarkCommits runs four nodes of 75 actors for 100 s, each actor saved every 5 s, on the store that
// STORE_CONFIG describes. Then one node's actors are taken over. STET_COMMIT_WINDOW chooses the design.
func BenchmarkCommits(b *testing.B) {
	const nodes, actors, rounds, interval = 4, 75, 20, 5 * time.Second
	var cfg blob.Config
	must(0, json.Unmarshal([]byte(os.Getenv("STORE_CONFIG")), &cfg))
	m := &meter{Store: must(blob.NewS3(cfg)), prefix: rand.Text() + "/"}
	owner := snapshot.Owner{Node: "old", Lease: "1"}
	var writers []*snapshot.Writer
	for n := range nodes {
		repo := snapshot.NewRepo(m)
		for i := range actors {
			w := writerOf(repo, must(repo.Create(bg, fmt.Sprint(n, "-", i), spec.Actor{Name: "actor", Args: []string{"agent"}}, owner)))
			must(save(w, page.Ranges{{End: page.Size}}))
			writers = append(writers, w)
		}
	}
	each := func(n int, f func(i int)) {
		var wg sync.WaitGroup
		for i := range n {
			wg.Go(func() { f(i) })
		}
		wg.Wait()
	}
	var mu sync.Mutex
	var took []time.Duration
	puts, gets, volume, start := m.puts.Load(), m.gets.Load(), m.volume.Load(), time.Now()
	each(len(writers), func(i int) {
		// The mix is 60%, 36% and 4%. The quiet keep what they write; the others write over it.
		pages, slots := uint64(4), uint64(1000)
		if kind := i % 25; kind == 24 {
			pages, slots = 512, 1
		} else if kind >= 15 {
			pages, slots = 32, 4
		}
		phase := mrand.N(interval)
		for round := range rounds {
			time.Sleep(time.Until(start.Add(phase + time.Duration(round)*interval)))
			began, first := time.Now(), mrand.N(slots)*pages*page.Size
			must(save(writers[i], page.Ranges{{Start: first, End: first + pages*page.Size}}))
			mu.Lock()
			took = append(took, time.Since(began))
			mu.Unlock()
			if (round+i)%12 == 0 || round == rounds-2 {
				must(0, writers[i].Sweep(bg))
			}
		}
	})
	commits := float64(len(took))
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(took[len(took)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(m.puts.Load()-puts)/commits, "puts+lists/commit")
	b.ReportMetric(float64(m.gets.Load()-gets)/commits, "gets/commit")
	b.ReportMetric(float64(m.deletes.Load())/commits, "deletes/commit")
	b.ReportMetric(float64(m.volume.Load()-volume)/commits/1024, "KiB/commit")

	gets = m.gets.Load()
	must(0, snapshot.NewRepo(m).Collect(bg))
	b.ReportMetric(float64(m.gets.Load()-gets), "gets/collection")
	b.ReportMetric(float64(stored(m, "")>>20), "stored-MiB")

	start = time.Now()
	each(actors, func(i int) {
		repo := snapshot.NewRepo(m)
		writerOf(repo, must(repo.Takeover(bg, fmt.Sprint("0-", i), owner, snapshot.Owner{Node: "new", Lease: "1"})))
	})
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "takeover-ms")

	// All but the quiet actors are removed, as if they had finished.
	repo := snapshot.NewRepo(m)
	for i := range writers {
		if id := fmt.Sprint(i/actors, "-", i%actors); i%25 >= 15 {
			must(0, errors.Join(repo.Remove(bg, id), repo.Sweep(bg, id)))
		}
	}
	must(0, repo.Collect(bg))
	b.ReportMetric(float64(stored(m, "")>>20), "quiet-MiB")
}
