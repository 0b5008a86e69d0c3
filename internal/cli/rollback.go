package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) rollback() *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use: "rollback NAME GENERATION", Short: "Take an actor back to a kept generation, given by number or label",
		Args: arguments(2, 2), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			generation, err := findGeneration(ctx, c, args[0], args[1])
			if err != nil {
				return err
			}
			a.Step("rolling back %s", args[0])
			if force {
				return a.outcome(c.ForceRollback(ctx, args[0], generation))
			}
			return a.outcome(c.Rollback(ctx, args[0], generation))
		}),
	}
	// Force gets an actor out of a state that cannot be saved. It is off because that state is then gone for good.
	// Turn it on after a refusal. See journal/bugs/a-rollback-drops-what-it-cannot-keep.md.
	cmd.Flags().BoolVar(&force, "force", false, "go on even if the present state cannot be kept")
	return cmd
}
