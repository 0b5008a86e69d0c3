//go:build linux && amd64

package cli

import (
	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/cli/local"
)

func (a *app) fault() *cobra.Command {
	parent := group("fault ACTION NODE", "Fail a node or a zone of the cluster on this machine")
	for _, kind := range []struct {
		action     local.Action
		done, help string
	}{
		{local.Kill, "is dead", "End the node and its actors at once, like a host that dies"},
		{local.Wipe, "is dead, and its disk empty", "Kill the node and erase its disk"},
		{local.Start, "has started", "Bring the node back after kill or wipe"},
		{local.Pause, "is paused", "Stop the node and its actors until resume"},
		{local.Hang, "hangs", "Stop only the node's own process until resume"},
		{local.Resume, "runs", "End a pause or a hang"},
		{local.Restart, "has restarted", "Kill only the node's own process, and start it again"},
		{local.Isolate, "is cut off", "Cut the node's network until heal"},
		{local.Slow, "is slow", "Let the node receive only 10 Mbit/s until heal"},
		{local.Heal, "is healed", "End the node's isolation and slowness"},
	} {
		f := local.Fault{Action: kind.action}
		cmd := &cobra.Command{
			Use: string(kind.action) + " NODE", Short: kind.help, Args: arguments(1, 1),
			RunE: func(cmd *cobra.Command, args []string) error {
				f.Node = args[0]
				a.Step("%s %s", f.Action, f.Node)
				if err := local.Inject(cmd.Context(), clusterDir(), f); err != nil {
					return err
				}
				return a.say(map[string]any{"node": f.Node, "action": f.Action}, "%s %s", f.Node, kind.done)
			},
		}
		if kind.action == local.Isolate {
			cmd.Flags().StringSliceVar(&f.Peers, "from", nil, "only from these `roles or nodes`, or client (default: everything)")
			cmd.Flags().StringVar(&f.Direction, "direction", "both", "lose only what comes in, or goes out")
		}
		parent.AddCommand(cmd)
	}
	return parent
}
