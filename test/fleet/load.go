package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

var packKiB = pflag.Int("pack", 64, "load: `KiB` in each pack")

// load has clients store a pack and swap a head of 4 KiB, as a checkpoint does, and prints their
// rate and latency. Each client leaves its two objects behind. Dir is the cluster's STET_DIR.
func load(ctx context.Context, dir string, clients int, period time.Duration) error {
	if *packKiB < 4 {
		return errUsage
	}
	cluster, err := config.OpenCluster(dir)
	if err != nil {
		return err
	}
	store, err := blob.NewS3(cluster.Shared.S3())
	if err != nil {
		return err
	}
	// A fifth of the period comes first and is not counted, so that connections are open.
	from := time.Now().Add(period / 5)
	ctx, cancel := context.WithDeadline(ctx, from.Add(period))
	defer cancel()
	var wg sync.WaitGroup
	var mu sync.Mutex
	var took []time.Duration
	var failed int
	for range clients {
		wg.Go(func() {
			pack, head, cond := make([]byte, *packKiB<<10), "load/"+rand.Text(), blob.Condition{}
			rand.Read(pack)
			for key := "load/" + rand.Text(); ctx.Err() == nil; {
				start := time.Now()
				rand.Read(pack[:16])
				_, err := store.Put(ctx, key, pack, blob.Condition{})
				if err == nil {
					cond.ETag, err = store.Put(ctx, head, pack[:4<<10], cond)
				}
				mu.Lock()
				if counts := ctx.Err() == nil && time.Now().After(from); counts && err == nil {
					took = append(took, time.Since(start))
				} else if counts {
					failed++
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	if len(took) == 0 {
		return fmt.Errorf("no commit succeeded, and %d failed", failed)
	}
	slices.Sort(took)
	rate := float64(len(took)) / period.Seconds()
	fmt.Printf("%.1f commits a second, %.1f MB/s, p50 %d ms, p99 %d ms, %d failed\n",
		rate, rate*float64(*packKiB<<10)/1e6, took[len(took)/2].Milliseconds(), took[len(took)*99/100].Milliseconds(), failed)
	return nil
}
