package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/config"
)

func (a *app) quota() *cobra.Command {
	var (
		actors         int64
		memory, stored config.Size
	)
	var set *cobra.Command
	set = &cobra.Command{
		Use: "set TENANT", Short: "Change the limits that are given; 0 lifts one, and no flag lifts all", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			quotas, err := c.Quotas(ctx)
			if err != nil {
				return err
			}
			var old *v1.Amounts
			for _, q := range quotas {
				if q.Tenant == args[0] && slices.ContainsFunc([]string{"actors", "memory", "stored"}, set.Flags().Changed) {
					old = q.Limit
				}
			}
			choose := func(flag string, given, kept int64) int64 {
				if set.Flags().Changed(flag) {
					return given
				}
				return kept
			}
			q, err := c.SetQuota(ctx, args[0], &v1.Amounts{
				Actors:      choose("actors", actors, old.GetActors()),
				MemoryBytes: choose("memory", int64(memory), old.GetMemoryBytes()),
				StoredBytes: choose("stored", int64(stored), old.GetStoredBytes()),
			})
			if err != nil {
				return err
			}
			return a.reportQuotas(q)
		}),
	}
	set.Flags().Int64Var(&actors, "actors", 0, "how many actors it may have")
	set.Flags().Var(&memory, "memory", "the sum of its actors' --memory")
	set.Flags().Var(&stored, "stored", "what its actors and images may hold in the store")
	cmd := group("quota", "Set and list tenants' limits")
	cmd.AddCommand(set, &cobra.Command{
		Use: "ls", Aliases: []string{"list"}, Short: "List the limits, and the use of each", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			quotas, err := c.Quotas(ctx)
			if err != nil {
				return err
			}
			return a.reportQuotas(quotas...)
		}),
	})
	return cmd
}

func (a *app) reportQuotas(quotas ...*v1.Quota) error {
	type amounts struct {
		Actors int64 `json:"actors"`
		Memory int64 `json:"memory_bytes"`
		Stored int64 `json:"stored_bytes"`
	}
	type view struct {
		Tenant string  `json:"tenant"`
		Limit  amounts `json:"limit"`
		Use    amounts `json:"use"`
	}
	of := func(m *v1.Amounts) amounts { return amounts{m.GetActors(), m.GetMemoryBytes(), m.GetStoredBytes()} }
	views := []view{}
	for _, q := range quotas {
		views = append(views, view{q.Tenant, of(q.Limit), of(q.Use)})
	}
	size := func(n int64) string { return humanize.IBytes(uint64(n)) }
	cell := func(show func(int64) string, use, limit int64) string {
		if limit == 0 {
			return show(use)
		}
		return fmt.Sprintf("%s of %s", show(use), show(limit))
	}
	return a.report(views, func(w io.Writer) {
		row(w, "TENANT", "ACTORS", "MEMORY", "STORED")
		for _, v := range views {
			row(w, v.Tenant, cell(humanize.Comma, v.Use.Actors, v.Limit.Actors), cell(size, v.Use.Memory, v.Limit.Memory), cell(size, v.Use.Stored, v.Limit.Stored))
		}
	})
}
