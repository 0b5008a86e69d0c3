package cli

import (
	"cmp"
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) ls() *cobra.Command {
	var (
		quiet  bool
		after  string
		limit  uint32
		labels map[string]string
	)
	cmd := &cobra.Command{
		Use: "ls", Aliases: []string{"list", "ps"}, Short: "List actors", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			actors := []actorView{}
			for m, err := range c.ListLabelled(ctx, labels, after, limit) {
				if err != nil {
					return err
				}
				actors = append(actors, newActor(m))
			}
			return a.report(actors, func(w io.Writer) {
				if !quiet {
					row(w, "NAME", "STATE", "NODE", "EPOCH", "GENERATION", "SAVED", "PROBLEM")
				}
				for _, v := range actors {
					if quiet {
						row(w, v.Name)
					} else {
						row(w, v.Name, v.state(), cmp.Or(v.Node, "-"), v.Epoch, v.generation(), v.saved(), cmp.Or(v.problem(), "-"))
					}
				}
			})
		}),
	}
	// Bare names can be piped to other commands. It is off because people
	// want the table. Turn it on in scripts.
	cmd.Flags().BoolVarP(&quiet, "quiet", "q", false, "print only names")
	cmd.Flags().Uint32Var(&limit, "limit", 0, "list at most this many (default: all)")
	cmd.Flags().StringVar(&after, "after", "", "begin after this `name`, such as the last of the previous list")
	cmd.Flags().VarP(labelFlag{&labels}, "label", "l", "list only actors with this label")
	return cmd
}
