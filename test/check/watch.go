package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/test/check/record"
)

func watchCommand(o *options) *cobra.Command {
	var admin, store, outside, faultFile, node string
	var duration, drains time.Duration
	cmd := &cobra.Command{
		Use: "watch --admin BUNDLE", Short: "Check a running cluster while someone else fails it", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			target, err := findTarget(admin, store, outside)
			if err != nil {
				return err
			}
			if err := o.prepare(); err != nil {
				return err
			}
			h, err := record.Run(cmd.Context(), target, o.load(cmd, node), func(ctx context.Context, r *record.Recorder) error {
				slog.Info("recording: faults may begin", "until", time.Now().Add(duration).Format(time.TimeOnly))
				return watch(ctx, r, duration, drains, o.seed)
			})
			return errors.Join(err, o.finish(h, faultFile))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&admin, "admin", "", "the admin `bundle`")
	flags.StringVar(&store, "store", "", "a `file` with the store's address and keys, such as cluster.yaml; adds the checks of heads and of the store")
	flags.StringVar(&outside, "outside", "", "an `IP:port` of this machine that actors can reach by UDP and TCP; adds the outside service")
	flags.StringVar(&faultFile, "fault-file", "", "a `file` of the faults' times, read at the end")
	flags.DurationVar(&duration, "duration", 5*time.Minute, "how long faults may go on; every node must be back soon afterwards")
	flags.DurationVar(&drains, "drain-every", 0, "drain and uncordon an actor's worker so often (default: never)")
	flags.StringVar(&node, "node", "", "start all actors on this worker, and make no routine moves")
	cobra.CheckErr(cmd.MarkFlagRequired("admin"))
	return cmd
}

// watch lets the duration pass, with a drain after each rest unless that is 0.
func watch(ctx context.Context, r *record.Recorder, duration, rest time.Duration, seed uint64) error {
	random, end := rand.New(rand.NewPCG(seed, 1)), r.Now()+duration
	for rest > 0 && r.Now()+rest < end && record.Sleep(ctx, rest) {
		node := r.Node(random.IntN(1 << 20))
		_ = r.Drain(ctx, node, time.Minute) // The history has its error.
		if err := r.Uncordon(ctx, node); err != nil {
			return err
		}
	}
	record.Sleep(ctx, end-r.Now())
	return context.Cause(ctx)
}

func findTarget(admin, store, outside string) (t record.Target, err error) {
	f, err := config.Load(admin)
	if err != nil {
		return t, err
	}
	if t.API, err = f.Client(); err != nil {
		return t, err
	}
	if store != "" {
		if f, err = config.Load(store); err != nil {
			return t, err
		}
		if t.Store = f.S3(); len(t.Store.Endpoints) == 0 {
			return t, fmt.Errorf("%s names no store: give cluster.yaml or a worker's bundle", store)
		}
	}
	if outside != "" {
		if at, _ := netip.ParseAddrPort(outside); !at.Addr().Is4() || at.Addr().IsUnspecified() {
			return t, fmt.Errorf("invalid outside address %.80q: write it like 10.0.0.9:7400", outside)
		}
		err = t.Listen(outside)
	}
	return t, err
}
