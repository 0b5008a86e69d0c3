package cli

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) rm() *cobra.Command {
	return &cobra.Command{
		Use: "rm NAME...", Short: "End actors and free their storage", Args: arguments(1, many), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, names []string) (failed error) {
			removed := []string{}
			for _, name := range names {
				a.Step("removing %s", name)
				if err := c.Remove(ctx, name); err != nil {
					failed = errors.Join(failed, err)
				} else {
					removed = append(removed, name)
				}
			}
			return errors.Join(failed, a.report(map[string]any{"removed": removed}, func(w io.Writer) {
				for _, name := range removed {
					row(w, name)
				}
			}))
		}),
	}
}
