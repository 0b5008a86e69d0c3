package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) checkpoint() *cobra.Command {
	var label string
	cmd := &cobra.Command{
		Use: "checkpoint NAME", Short: "Save an actor now, and return once that is durable", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			a.Step("saving %s", args[0])
			saved, err := c.Save(ctx, args[0], label)
			if err != nil {
				return err
			}
			return a.say(map[string]any{"name": args[0], "generation": saved.Generation, "epoch": saved.Epoch}, "%s is saved as generation %d", args[0], saved.Generation)
		}),
	}
	cmd.Flags().StringVar(&label, "label", "", "name the generation, which keeps it")
	return cmd
}
