package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) suspend() *cobra.Command {
	return &cobra.Command{
		Use: "suspend NAME", Short: "Save an actor and stop it", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			a.Step("suspending %s", args[0])
			return a.outcome(c.Suspend(ctx, args[0]))
		}),
	}
}
