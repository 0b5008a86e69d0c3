package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) move() *cobra.Command {
	var to string
	cmd := &cobra.Command{
		Use: "move NAME", Short: "Move an actor to another worker, losing nothing", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			a.Step("moving %s", args[0])
			return a.outcome(c.Move(ctx, args[0], to))
		}),
	}
	cmd.Flags().StringVar(&to, "to", "", "the `worker` to move to (default: any other)")
	return cmd
}
