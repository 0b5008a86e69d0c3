package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/config"
)

func (a *app) inspect() *cobra.Command {
	return &cobra.Command{
		Use: "inspect NAME", Short: "Show an actor", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			m, err := c.Inspect(ctx, args[0])
			if err != nil {
				return err
			}
			v := newActor(m)
			return a.report(v, v.writeDetails)
		}),
	}
}

func (a actorView) writeDetails(w io.Writer) {
	row(w, "Name:", a.Name)
	row(w, "State:", a.state())
	if a.Reason != "" {
		row(w, "Reason:", a.Reason)
	}
	row(w, "Node:", cmp.Or(a.Node, "-"))
	row(w, "Command:", fmt.Sprintf("%q", a.Command))
	if a.Image != "" {
		row(w, "Image:", a.Image)
	}
	row(w, "Created:", a.Created.Local().Format(time.DateTime))
	row(w, "Limits:", fmt.Sprintf("%s of memory, %s of disk", config.Size(a.Memory), config.Size(a.Disk)))
	a.writeControls(w)
	row(w, "Epoch:", a.Epoch)
	row(w, "Generation:", a.generation())
	if a.RestoredFrom != nil && *a.RestoredFrom != 0 {
		row(w, "Restored from:", *a.RestoredFrom)
	}
	if a.LastLoss != nil {
		row(w, "Last loss:", a.LastLoss)
	} else if a.Generation == nil {
		row(w, "Last loss:", "unknown")
	}
	limit := fmt.Sprintf("; to be at most %v old", time.Duration(a.Interval)*time.Millisecond)
	switch {
	case a.Interval == 0:
		row(w, "Saved:", a.saved()+"; only on request")
	case a.FollowerAge == nil:
		row(w, "Saved:", a.saved()+limit)
	default:
		row(w, "Saved:", a.saved())
		row(w, "On its follower:", ago(*a.FollowerAge)+limit+"; not saved, but used if only its worker dies")
	}
	if a.Follower != "" {
		row(w, "Follower:", a.Follower)
	}
	if a.IdleAfter != 0 {
		row(w, "Sleeps:", fmt.Sprintf("after %v idle", time.Duration(a.IdleAfter)*time.Millisecond))
	}
	if a.DurableConnections {
		row(w, "Connections:", "durable")
	} else if a.DurableReplies {
		row(w, "Replies:", "durable")
	}
	if u := a.Usage; u != nil {
		row(w, "Memory in use:", humanize.IBytes(uint64(u.Memory)))
		if u.ExtraMemory > 0 {
			row(w, "Memory added:", humanize.IBytes(uint64(u.ExtraMemory))+" to its limit, which a restore needed")
		}
		row(w, "Checkpoints here:", fmt.Sprintf("%d, and %d failed; %s uploaded", u.Checkpoints, u.FailedCheckpoints, humanize.IBytes(uint64(u.Uploaded))))
		row(w, "Pause:", fmt.Sprintf("last %.1f ms, longest %.1f ms", u.LastPause, u.MaxPause))
	}
	if a.LastError != "" {
		row(w, "Last error:", a.LastError)
	}
	a.writeURLs(w)
}

func (a actorView) writeControls(w io.Writer) {
	if a.CPUs != 0 {
		row(w, "Processors:", a.CPUs)
	}
	if a.Outbound != nil {
		row(w, "Outbound:", cmp.Or(strings.Join(a.Outbound, ", "), "none"))
	}
	for _, rule := range a.Inject {
		row(w, "Inject:", rule)
	}
	if !a.Expires.IsZero() {
		row(w, "Expires:", a.Expires.Local().Format(time.DateTime))
	}
	if a.Shared {
		row(w, "Shared:", "with all tenants")
	}
	for _, key := range slices.Sorted(maps.Keys(a.Labels)) {
		row(w, "Label:", fmt.Sprintf("%q", key+"="+a.Labels[key]))
	}
}
