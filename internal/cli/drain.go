package cli

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

func (a *app) drain() *cobra.Command {
	var timeout time.Duration
	req := &v1.DrainRequest{}
	cmd := &cobra.Command{
		Use: "drain NODE...", Short: "Move workers' actors away, and return once they may be switched off", Args: arguments(1, many),
		RunE: calling(func(ctx context.Context, c *client.Client, nodes []string) error {
			req.Nodes, req.Timeout = nodes, durationpb.New(timeout)
			last := &v1.DrainResponse{}
			err := c.DrainWith(ctx, req, func(r *v1.DrainResponse) {
				a.showDrain(last, r)
				last = r
			})
			if ctx.Err() != nil {
				a.Warn("the drain goes on; end it with 'stet node uncordon %s'", strings.Join(nodes, " "))
			}
			if err != nil {
				return err
			}
			return a.say(map[string]any{"drained": nodes, "ended_connections": append([]string{}, last.Ended...)}, "drained %s", strings.Join(nodes, ", "))
		}),
	}
	cmd.Flags().StringSliceVar(&req.Next, "next", nil, "`workers` to be drained later, which get actors only if no other fits")
	cmd.Flags().DurationVar(&timeout, "timeout", 15*time.Minute, "reset the connections that are still forwarded after this long, and fail if actors remain")
	// Force frees a worker at the timeout even if an actor cannot be saved or moved; the time it gains was not measured.
	// It is off because such an actor loses its work since its last checkpoint. Turn it on if the machine will go at that
	// time anyway. See journal/bugs/control-8-store-only-worker.md.
	cmd.Flags().BoolVar(&req.Force, "force", false, "at the timeout, stop the remaining actors, saved if that takes under 5 s, and run them elsewhere")
	return cmd
}

// showDrain tells what is new in a drain's progress.
func (a *app) showDrain(before, now *v1.DrainResponse) {
	a.Step("draining: %d actors to go, %d connections forwarded", now.Remaining, now.Forwarded)
	for _, name := range slices.Sorted(maps.Keys(now.Waiting)) {
		if now.Waiting[name] != before.Waiting[name] {
			a.Warn("the drain waits: %s: %s", name, now.Waiting[name])
		}
	}
	if len(now.Waiting) == 0 && now.Reason != "" && now.Reason != before.Reason {
		a.Warn("the drain waits: %s", now.Reason)
	}
	for _, name := range slices.Sorted(maps.Keys(now.Lost)) {
		a.Warn("%s", now.Lost[name])
	}
	for _, connection := range now.Ended {
		a.Warn("%s", connection)
	}
}
