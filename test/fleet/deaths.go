package main

import (
	"context"
	"os"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/stet-run/stet/internal/cli/bench"
)

var (
	deathCount = pflag.Int("deaths", 1, "deaths: how many of the workers die")
	drainCount = pflag.Int("drained", 0, "deaths: how many of the workers are drained at once after that")
	refill     = pflag.Duration("refill", 0, "deaths: how long after its death a worker is given its agents back (default: never)")
	bursting   = pflag.Int("bursting", 0, "deaths: bursting agents of 1 GiB, besides --actors")
	hotFiles   = pflag.Int("hot-files", 5120, "deaths: `MiB` of files for each hot agent")
)

func deaths(ctx context.Context, f bench.Fleet, first string, workers []string) ([]bench.Figure, error) {
	at, err := strconv.ParseInt(first, 10, 64)
	languages := named(*spoken)
	if err != nil || len(languages) == 0 || *deathCount < 1 || *deathCount > len(workers) || *drainCount < 0 || *drainCount >= len(workers) {
		return nil, errUsage
	}
	group, err := bench.Scattered(languages, *actors, *files, *hotFiles)
	if err != nil {
		return nil, err
	}
	out, err := os.Create(*ledgerPath)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	schedule := make([]bench.Death, *deathCount)
	for i := range schedule {
		schedule[i] = bench.Death{Worker: workers[i], At: time.Unix(at, 0).Add(time.Duration(i) * *period), Refill: *refill}
	}
	return f.Deaths(ctx, group.WithBursts(*bursting, 1024), workers, schedule, workers[:*drainCount], out)
}
