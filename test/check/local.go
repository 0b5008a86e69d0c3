package main

import (
	"context"
	"errors"
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/test/check/chaos"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/plant"
	"github.com/stet-run/stet/test/check/record"
)

func localCommand(o *options) *cobra.Command {
	var binary, node string
	var errands bool
	plan := chaos.Plan{Log: slog.Default()}
	cmd := &cobra.Command{
		Use: "check", Short: "Fail a new cluster on this machine, and hold it to its promises", Args: cobra.NoArgs,
		Long: "Fail a new cluster on this machine, and hold it to its promises.\n\nStories: " + strings.Join(chaos.Stories(), ", "),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if plan.Seed = o.seed; len(plan.Stories) > 0 && !cmd.Flags().Changed("faults") {
				plan.Faults = 0
			}
			if err := errors.Join(plan.Validate(), o.prepare()); err != nil {
				return err
			}
			if binary == "" {
				binary, err = plant.Build(cmd.Context(), o.dir, plant.Bug{})
			} else if binary, err = filepath.Abs(binary); err == nil {
				_, err = exec.LookPath(binary)
			}
			if err != nil {
				return err
			}
			load := o.load(cmd, node)
			load.Errands, load.Mixed, load.Bursty = errands && node == "", plan.From != "", plan.Bursty
			h, err := runLocal(cmd.Context(), binary, o.dir, load, plan)
			return errors.Join(err, o.finish(h, ""))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&binary, "stet", "", "the stet `binary` to check (default: one built from this source tree)")
	flags.StringVar(&plan.From, "from", "", "an earlier `binary` that founds the cluster, for the stories of upgrades")
	flags.IntVar(&plan.Faults, "faults", 100, "how many faults to inject")
	flags.DurationVar(&plan.For, "for", 0, "begin no episode after so long (default: no limit)")
	flags.IntVar(&plan.Stores, "stores", 3, "how many store nodes, in three zones; from nine on, packs are coded")
	flags.StringSliceVar(&plan.Stories, "stories", nil, "play only these, one at a time")
	// This checks forwarding by workers, which a cluster with an egress node seldom uses. It is
	// off as in 'stet up'. Turn it on for half of a full check's runs. See journal/promise-check.md.
	flags.BoolVar(&plan.Direct, "direct", false, "use no egress node, so that workers forward connections")
	flags.BoolVar(&plan.Bursty, "bursty", false, "have actors keep turning hot and calm, and aim the faults at their owners and followers")
	flags.BoolVar(&plan.AsS3, "as-s3", false, "have the cluster treat its store as a cloud's S3")
	flags.BoolVar(&errands, "errands", true, "also run errands, unless --node is given")
	flags.StringVar(&node, "node", "", "start all actors on this worker, and make no routine moves")
	return cmd
}

// runLocal plays a plan on a new cluster below dir. It returns as record.Run does.
func runLocal(ctx context.Context, binary, dir string, load record.Load, plan chaos.Plan) (*history.History, error) {
	cluster, err := chaos.Start(ctx, binary, filepath.Join(dir, "cluster"), plan)
	if err != nil {
		return nil, err
	}
	h, err := record.Run(ctx, cluster.Target, load, cluster.Source(plan))
	if h != nil && !plan.Direct {
		h.Roles[chaos.EgressNode] = history.Egress
	}
	return h, errors.Join(err, cluster.Close())
}
