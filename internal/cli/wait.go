package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) wait() *cobra.Command {
	return &cobra.Command{
		Use: "wait NAME", Short: "Print an actor's exit code once it has exited, and fail if its last bytes may be lost", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			exited, err := c.Wait(ctx, args[0])
			if exited == nil {
				return err
			}
			code := exited.GetExitCode()
			return cmp.Or(err, a.say(map[string]any{"exit_code": code, "unsent": exited.Unsent}, "%d", code))
		}),
	}
}
