package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

var (
	packKiB = pflag.Int("pack", 64, "load, packs: `KiB` that each commit changes, or that each pack has")
	// Commits that leave together cost the store 2.9 ms each in place of about 5. It is off because the wait, 40 ms on average,
	// then counts in each commit's time. Turn it on to measure what routine checkpoints cost the store. See journal/store-wake-ups.md.
	routine = pflag.Bool("routine", false, "load: let each commit wait for others, as a routine checkpoint does")
	history = pflag.Int("history", 60, "load: the generations that each head keeps")
	rate    = pflag.Float64("rate", 0, "load, packs: commits or packs a second; 0 for as many as the store takes")
)

// clientsPerWorker is how many of the load's writers share connections to the store.
const clientsPerWorker = 75

// A loader is the writers of one run of the load, and what they have measured.
type loader struct {
	// from and until bound, in Unix nanoseconds, the time that counts. It begins once every head has its history.
	from, until atomic.Int64
	warming     sync.WaitGroup

	mu     sync.Mutex
	took   []time.Duration
	failed int
}

// load has writers commit and collect as actors' do, prints their rate and latency, and reads back
// each one's last generation. It removes them at the end. Dir is the cluster's STET_DIR.
// If cpu is not nil, it returns the processor seconds that the store has taken so far.
func load(ctx context.Context, dir string, clients int, period time.Duration, cpu func() float64) error {
	if *packKiB < 4 || *packKiB%4 != 0 || *history < 1 {
		return errUsage
	}
	cluster, err := config.OpenCluster(dir)
	if err != nil {
		return err
	}
	var l loader
	var repo *snapshot.Repo
	group, ctx := errgroup.WithContext(ctx)
	l.warming.Add(clients)
	for i := range clients {
		if i%clientsPerWorker == 0 {
			store, err := blob.NewS3(cluster.Shared.S3())
			if err != nil {
				return err
			}
			repo = snapshot.NewRepo(store)
		}
		repo := repo
		time.Sleep(2 * time.Millisecond) // Writers that begin all at once measure TLS handshakes.
		group.Go(func() error { return l.write(ctx, repo, float64(clients)) })
	}
	l.warming.Wait()
	l.until.Store(time.Now().Add(period).UnixNano())
	l.from.Store(time.Now().UnixNano())
	fmt.Println("measuring")
	var cores float64
	if cpu != nil {
		before := cpu()
		_ = timers.Sleep(ctx, period) // The writers say why it ended early.
		cores = (cpu() - before) / period.Seconds()
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if len(l.took) == 0 {
		return fmt.Errorf("no commit succeeded, and %d failed", l.failed)
	}
	slices.Sort(l.took)
	n, perSecond := len(l.took), float64(len(l.took))/period.Seconds()
	fmt.Printf("%.1f commits a second, %.1f MB/s, p50 %d ms, p99 %d ms, longest %d ms, %d failed\n", perSecond, perSecond*float64(*packKiB<<10)/1e6,
		l.took[n/2].Milliseconds(), l.took[n*99/100].Milliseconds(), l.took[n-1].Milliseconds(), l.failed)
	if cpu != nil {
		fmt.Printf("%.2f cores; for each, %.0f commits a second and %.1f MB/s\n", cores, perSecond/cores, perSecond/cores*float64(*packKiB<<10)/1e6)
	}
	return nil
}

// loadOwn runs the load on three store nodes of its own, in the new directory dir.
func loadOwn(ctx context.Context, stet, dir string) error {
	r, err := newRig(stet, dir)
	defer r.close()
	for n := 1; n <= 3 && err == nil; n++ {
		err = r.startNode(pki.Store, n)
	}
	if err != nil {
		return err
	}
	return load(ctx, dir, *clients, *period, func() (seconds float64) {
		for name := range r.processes {
			seconds += r.use(name).cpuSeconds
		}
		return seconds
	})
}

func (l *loader) write(ctx context.Context, repo *snapshot.Repo, clients float64) error {
	warm := sync.OnceFunc(l.warming.Done)
	defer warm()
	head, err := repo.Heads.Create(ctx, format.NewID(), spec.Actor{Name: "load"}, heads.Owner{Node: "load", Lease: "load"})
	if err != nil {
		return err
	}
	writer, _, err := repo.NewWriter(ctx, head)
	if err != nil {
		return err
	}
	collecting, stop := context.WithCancel(ctx)
	defer stop()
	go writer.Collect(collecting, func() []uint64 { return nil })

	memory := make([]byte, *packKiB<<10)
	rand.Read(memory)
	cut := snapshot.Cut{At: time.Now(), Defer: true, Changes: []page.Change{{Space: memorySpace, Data: bytes.NewReader(memory), Written: page.Ranges{{End: uint64(len(memory))}}}}}
	var every time.Duration
	if *rate > 0 {
		every = time.Duration(clients / *rate * float64(time.Second))
	}
	// Latency counts from when a commit was due, so that a stall is not hidden by the commits that it held up.
	due := time.Now().Add(mathrand.N(every + 1))
	for saved := false; !saved || l.from.Load() == 0 || time.Now().UnixNano() < l.until.Load(); due = due.Add(every) {
		if every == 0 || due.UnixNano() < l.from.Load() || l.from.Load() == 0 && time.Since(due) > every {
			due = time.Now().Add(mathrand.N(every + 1))
		}
		if err := timers.Sleep(ctx, time.Until(due)); err != nil {
			return err
		}
		for at := 0; at < len(memory); at += page.Size {
			memory[at+mathrand.N(page.Size)]++
		}
		cut.At = cut.At.Add(heads.KeepFor / time.Duration(*history))
		upload, err := writer.Upload(ctx, cut)
		if err == nil {
			if *routine {
				writer.AwaitBatch(ctx, upload.Stats, nil)
			}
			if head, err = writer.Commit(ctx, upload, snapshot.CommitOptions{}); err != nil && !errors.Is(err, heads.ErrNotCommitted) {
				return err
			}
		}
		l.note(due, err)
		if saved = err == nil; head.Generation > uint64(*history) {
			warm()
		}
	}
	stop()
	return errors.Join(readBack(ctx, repo, head, memory), repo.Heads.Remove(ctx, head.ID), repo.GC.Sweep(ctx, head.ID))
}

func (l *loader) note(due time.Time, err error) {
	if from := l.from.Load(); from == 0 || due.UnixNano() < from || time.Now().UnixNano() > l.until.Load() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.failed++
	} else {
		l.took = append(l.took, time.Since(due))
	}
}

// readBack fails unless the store's head has the acknowledged generation, and that holds want.
func readBack(ctx context.Context, repo *snapshot.Repo, acknowledged heads.Head, want []byte) error {
	head, err := repo.Heads.Get(ctx, acknowledged.ID)
	if err != nil {
		return err
	}
	if head.Generation != acknowledged.Generation {
		return fmt.Errorf("%s has generation %d, not %d", head.ID, head.Generation, acknowledged.Generation)
	}
	saved, err := repo.Packs.Open(ctx, head.Latest().Manifest)
	if err != nil {
		return err
	}
	return holds(ctx, saved, want)
}
