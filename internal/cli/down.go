//go:build linux && amd64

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
	// Not saving spares the wait for each actor's last checkpoint, which was not measured. It is off because work since
	// the last checkpoint is lost. Turn it on for a cluster that is to be deleted, or whose store is gone. It has no
	// journal entry of its own; journal/bugs/deploy-6-shutdown-gives-up.md tells how long a shutdown tries to save.
	cmd.Flags().BoolVar(&skip, "no-save", false, "stop at once; actors come back from their last checkpoints")
	return cmd
}
