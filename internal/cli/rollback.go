package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) rollback() *cobra.Command {
	return &cobra.Command{
		Use: "rollback NAME GENERATION", Short: "Take an actor back to a kept generation, given by number or label",
		Args: arguments(2, 2), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			generation, err := findGeneration(ctx, c, args[0], args[1])
			if err != nil {
				return err
			}
			a.Step("rolling back %s", args[0])
			return a.outcome(c.Rollback(ctx, args[0], generation))
		}),
	}
}
