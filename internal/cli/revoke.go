package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) revoke() *cobra.Command {
	return &cobra.Command{
		Use: "revoke ROLE NAME", Args: arguments(2, 2),
		Short:   "End the bundles that have been issued to a user or a node, even one that is up",
		Example: "  stet revoke admin ci",
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.Revoke(ctx, args[0], args[1]); err != nil {
				return err
			}
			return a.say(map[string]any{"role": args[0], "revoked": args[1]}, "revoked %s %s", args[0], args[1])
		}),
	}
}
