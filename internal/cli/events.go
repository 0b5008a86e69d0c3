package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

func (a *app) events() *cobra.Command {
	var follow bool
	cmd := &cobra.Command{
		Use: "events [NAME]", Short: "Print commits, restores and refusals", Args: arguments(0, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			name := strings.Join(args, "")
			return a.records(ctx, follow, "kind", "message", func(emit emitter) error { return c.Events(ctx, name, follow, emit) },
				func(r *v1.Record) error {
					_, err := fmt.Fprintf(a.stdout, "%s  %s  %-10s %s\n", r.Time.AsTime().Local().Format("2006-01-02 15:04:05.000"),
						r.Name, r.Stream, printable(strings.TrimSpace(string(r.Data))))
					return err
				})
		}),
	}
	// Following shows events as they happen. It is off so that the command ends. Turn it on to
	// watch.
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing events as they happen")
	return cmd
}
