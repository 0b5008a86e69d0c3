package cli

import (
	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/cli/local"
)

func (a *app) down() *cobra.Command {
	var skip bool
	cmd := &cobra.Command{
		Use: "down", Short: "Save the actors and stop the cluster on this machine", Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := local.Down(cmd.Context(), clusterDir(), !skip, a); err != nil {
				return err
			}
			return a.say(map[string]any{"dir": clusterDir(), "state": "down"}, "The cluster in %s is down.", clusterDir())
		},
	}
	cmd.Flags().BoolVar(&skip, "no-save", false, "stop at once; actors come back from their last checkpoints")
	return cmd
}
