// Check holds Stet to its promises while nodes fail. See README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
)

var errBroken = errors.New("a promise was broken")

// options are the flags that all commands share.
type options struct {
	dir     string
	actors  int
	special []string
	seed    uint64
	limits  judge.Limits
}

func main() {
	o := &options{}
	root := localCommand(o)
	root.SilenceUsage, root.SilenceErrors, root.CompletionOptions.DisableDefaultCmd = true, true, true
	flags := root.PersistentFlags()
	flags.StringVar(&o.dir, "out", "", "a new `directory` for the history and logs (default: a temporary one)")
	flags.IntVar(&o.actors, "actors", 8, "how many plain actors to run")
	for _, kind := range history.Special {
		o.special = append(o.special, string(kind))
	}
	flags.StringSliceVar(&o.special, "special", o.special, "the `kinds` of further actors, each of which tests a feature; none with --node")
	flags.Uint64Var(&o.seed, "seed", 1, "the seed of the faults and moves")
	flags.DurationVar(&o.limits.Pause, "pause-limit", judge.Promised.Pause, "the bound on pauses at p99, or 0 for none")
	flags.DurationVar(&o.limits.Recovery, "recovery-limit", judge.Promised.Recovery, "the bound on an actor's absence, or 0 for none")
	flags.DurationVar(&o.limits.Stop, "stop-limit", judge.Promised.Stop, "the bound on an actor's stops in an outage, or 0 for none")
	flags.DurationVar(&o.limits.Lag, "lag-limit", judge.Promised.Lag, "the bound on the age of a bursty actor's newest cut, or 0 for none")
	root.AddCommand(watchCommand(o), judgeCommand(o), plantCommand(o), verdictsCommand(o))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "check:", err)
		os.Exit(1)
	}
}

func judgeCommand(o *options) *cobra.Command {
	var faultFile string
	cmd := &cobra.Command{
		Use: "judge HISTORY", Short: "Judge the history of an earlier run", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			h, err := history.Load(args[0])
			if err != nil {
				return err
			}
			return o.conclude(h, faultFile)
		},
	}
	cmd.Flags().StringVar(&faultFile, "fault-file", "", "a `file` of faults to add, as for watch")
	return cmd
}
