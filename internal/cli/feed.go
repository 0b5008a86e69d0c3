package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

func (a *app) feed() *cobra.Command {
	var (
		tenant string
		after  uint64
		follow bool
	)
	cmd := &cobra.Command{
		Use: "feed", Short: "Print a tenant's lasting record of requests, states and use", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			for r, err := range c.Feed(ctx, tenant, after, follow) {
				if follow && ctx.Err() != nil {
					break // An interrupt is how following ends.
				} else if err == nil {
					err = a.printFeedRecord(r)
				}
				if err != nil {
					return err
				}
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "", "whose feed (default: your own)")
	cmd.Flags().Uint64Var(&after, "after", 0, "begin after the record with this `cursor`")
	// Following shows records as they are made. It is off so that the command ends. Turn it on to watch.
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing records as they are made")
	return cmd
}

// printFeedRecord prints one line, also as JSON, since a feed can have millions.
func (a *app) printFeedRecord(r *v1.FeedRecord) error {
	if a.format != asJSON {
		if r.AfterGap {
			fmt.Fprintf(a.stderr, "records may be missing before %d\n", r.Cursor)
		}
		_, err := fmt.Fprintf(a.stdout, "%d  %s  %s  %-9s %-8s by %s  ran %.1fs, cpu %.2fs, %.0f MiB·s, sent %d, received %d\n",
			r.Cursor, r.Time.AsTime().Local().Format(time.DateTime), r.Name, r.Kind, r.Cause, printable(r.By),
			r.RunningSeconds, r.CpuSeconds, r.MemoryMibSeconds, r.SentBytes, r.ReceivedBytes)
		return err
	}
	if r.Labels == nil {
		r.Labels = map[string]string{}
	}
	return json.NewEncoder(a.stdout).Encode(map[string]any{
		"cursor": r.Cursor, "time": r.Time.AsTime(), "id": r.Id, "name": r.Name, "kind": r.Kind, "state": r.State, "by": r.By, "cause": r.Cause,
		"epoch": r.Epoch, "exit_code": r.ExitCode, "unsent": r.Unsent, "labels": r.Labels, "memory_bytes": r.MemoryBytes, "cpus": r.Cpus, "disk_used_bytes": r.DiskUsedBytes,
		"running_seconds": r.RunningSeconds, "cpu_seconds": r.CpuSeconds, "memory_mib_seconds": r.MemoryMibSeconds,
		"sent_bytes": r.SentBytes, "received_bytes": r.ReceivedBytes, "uploaded_bytes": r.UploadedBytes, "after_gap": r.AfterGap,
	})
}
