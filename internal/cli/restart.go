package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) restart() *cobra.Command {
	return &cobra.Command{
		Use: "restart NAME [-- CMD...]", Short: "Start an actor's program, or another, afresh on its files",
		Args: arguments(1, many), ValidArgsFunction: completeActor,
		PreRunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 1 && cmd.ArgsLenAtDash() != 1 {
				return usageError(cmd, errors.New("name one actor, and give any command after --"))
			}
			return nil
		},
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			a.Step("restarting %s", args[0])
			return a.outcome(c.Restart(ctx, args[0], args[1:]...))
		}),
	}
}
