package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) resume() *cobra.Command {
	return &cobra.Command{
		Use: "resume NAME", Short: "Start a suspended actor, and return once it runs", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			a.Step("resuming %s", args[0])
			return a.outcome(c.Resume(ctx, args[0]))
		}),
	}
}
