package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	rpc "connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) fsck() *cobra.Command {
	type result struct {
		Name        string   `json:"name"`
		Generations uint64   `json:"generations"`
		Bytes       int64    `json:"bytes"`
		Problems    []string `json:"problems"`
	}
	return &cobra.Command{
		Use: "fsck [NAME...]", Short: "Read every kept generation, and report damage", ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, names []string) error {
			if slices.Contains(names, "") { // Check takes that for no name.
				return errors.New(`invalid name "": name an actor, or none to check them all`)
			}
			all := len(names) == 0
			if all {
				for m, err := range c.List(ctx) {
					if err != nil {
						return err
					}
					names = append(names, m.Name)
				}
			}
			results := []result{}
			var damaged []string
			var unchecked error
			for i, name := range names {
				a.Step("checking %s (%d of %d)", name, i+1, len(names))
				m, err := c.Check(ctx, name)
				switch {
				case err == nil:
				case ctx.Err() != nil || !all && len(names) == 1:
					return err
				case all && rpc.CodeOf(err) == rpc.CodeNotFound: // It has been removed meanwhile.
					continue
				default:
					unchecked = cmp.Or(unchecked, fmt.Errorf("check %s: %w", name, err))
					results = append(results, result{Name: name, Problems: []string{"not checked: " + err.Error()}})
					continue
				}
				if results = append(results, result{name, m.Generations, m.Bytes, append([]string{}, m.Problems...)}); len(m.Problems) > 0 {
					damaged = append(damaged, name)
				}
			}
			if all {
				switch m, err := c.Check(ctx, ""); {
				case len(m.GetProblems()) > 0:
					results = append(results, result{Problems: m.Problems})
					unchecked = errors.New("some heads are damaged, and their actors are not listed: put back a copy of each, heads/ID in the store, or delete it")
				case err != nil:
					unchecked = cmp.Or(unchecked, fmt.Errorf("check for damaged heads: %w", err))
				}
			}
			err := a.report(results, func(w io.Writer) {
				row(w, "NAME", "GENERATIONS", "READ", "RESULT")
				for _, r := range results {
					verdict := "whole"
					if len(r.Problems) > 0 {
						verdict = strings.Join(r.Problems, "; ")
					}
					row(w, cmp.Or(r.Name, "-"), r.Generations, humanize.IBytes(uint64(r.Bytes)), verdict)
				}
			})
			if len(damaged) > 0 {
				return fmt.Errorf("damage in %s: check the stores with 'stet node ls', or roll back to a whole generation", strings.Join(damaged, ", "))
			}
			return cmp.Or(unchecked, err)
		}),
	}
}
