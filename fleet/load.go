package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/blob"
	"github.com/stet-run/stet/internal/config"
)

// load has clients store a pack of 64 KiB and swap a head of 4 KiB, as a checkpoint does, and prints
// their rate. Each client leaves its two objects behind. Dir is the cluster's STET_DIR.
func load(ctx context.Context, dir string, clients int, period time.Duration) error {
	cluster, err := config.OpenCluster(dir)
	if err != nil {
		return err
	}
	store, err := blob.NewS3(cluster.Shared.S3())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, period)
	defer cancel()
	var wg sync.WaitGroup
	var done, failed atomic.Int64
	for range clients {
		wg.Go(func() {
			pack, head, cond := make([]byte, 64<<10), "load/"+rand.Text(), blob.Condition{}
			rand.Read(pack)
			for key := "load/" + rand.Text(); ctx.Err() == nil; {
				rand.Read(pack[:16])
				_, err := store.Put(ctx, key, pack, blob.Condition{})
				if err == nil {
					cond.ETag, err = store.Put(ctx, head, pack[:4<<10], cond)
				}
				if err == nil {
					done.Add(1)
				} else if ctx.Err() == nil {
					failed.Add(1)
				}
			}
		})
	}
	wg.Wait()
	fmt.Printf("%.0f commits a second, %d failed\n", float64(done.Load())/period.Seconds(), failed.Load())
	return nil
}
