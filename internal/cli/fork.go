package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) fork() *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use: "fork NAME NEW", Short: "Start a copy of an actor", Args: arguments(2, 2), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) (err error) {
			var generation uint64
			if from != "" {
				if generation, err = findGeneration(ctx, c, args[0], from); err != nil {
					return err
				}
			}
			a.Step("forking %s", args[0])
			return a.outcome(c.Fork(ctx, args[0], args[1], generation))
		}),
	}
	cmd.Flags().StringVar(&from, "generation", "", "the number or label of a kept generation (default: the actor as it is now)")
	return cmd
}
