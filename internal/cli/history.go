package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) history() *cobra.Command {
	type generation struct {
		Generation uint64    `json:"generation"`
		Time       time.Time `json:"time"`
		Label      string    `json:"label"`
	}
	return &cobra.Command{
		Use: "history NAME", Short: "List an actor's kept generations, oldest first", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			kept, err := c.History(ctx, args[0])
			if err != nil {
				return err
			}
			list := []generation{}
			for _, g := range kept {
				list = append(list, generation{g.Generation, g.Time.AsTime(), g.Label})
			}
			return a.report(list, func(w io.Writer) {
				row(w, "GENERATION", "TIME", "LABEL")
				for _, g := range list {
					row(w, g.Generation, g.Time.Local().Format(time.DateTime), cmp.Or(g.Label, "-"))
				}
			})
		}),
	}
}

// findGeneration resolves a generation's number or label.
func findGeneration(ctx context.Context, c *client.Client, actor, text string) (uint64, error) {
	if n, err := strconv.ParseUint(text, 10, 64); err == nil && n > 0 {
		return n, nil
	}
	kept, err := c.History(ctx, actor)
	if err != nil {
		return 0, err
	}
	for _, g := range slices.Backward(kept) {
		if g.Label == text && text != "" {
			return g.Generation, nil
		}
	}
	return 0, fmt.Errorf("%s has no generation %.80q: see 'stet history %[1]s'", actor, text)
}
