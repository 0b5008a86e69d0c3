package cli

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
)

func (a *app) node() *cobra.Command {
	cmd := group("node", "Show, drain, remove and monitor nodes")
	cmd.AddCommand(&cobra.Command{
		Use: "ls", Aliases: []string{"list"}, Short: "List the nodes of every role", Args: arguments(0, 0),
		RunE: calling(a.listNodes),
	}, a.drain(), &cobra.Command{
		Use: "uncordon NODE...", Short: "End a drain, and let workers take actors again", Args: arguments(1, many),
		RunE: calling(func(ctx context.Context, c *client.Client, nodes []string) error {
			if err := c.Uncordon(ctx, nodes); err != nil {
				return err
			}
			return a.say(map[string]any{"uncordoned": nodes}, "uncordoned %s", strings.Join(nodes, ", "))
		}),
	}, a.spare(), a.removeNode(), a.scrub(), a.recoverStore(), a.metrics(), a.health(), a.profile())
	return cmd
}

func (a *app) spare() *cobra.Command {
	return &cobra.Command{
		Use: "spare", Short: "Name the workers that are not needed", Args: arguments(0, 0),
		Example: "  stet node spare | xargs -r stet node drain",
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			names, err := c.SpareWorkers(ctx)
			if err != nil {
				return err
			}
			return a.report(append([]string{}, names...), func(w io.Writer) {
				for _, name := range names {
					row(w, name)
				}
			})
		}),
	}
}

func (a *app) removeNode() *cobra.Command {
	return &cobra.Command{
		Use: "rm NODE", Aliases: []string{"remove"}, Args: arguments(1, 1),
		Short: "Forget a node that is down, or take one out of the store, and revoke its credentials",
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			a.Step("removing %s", args[0])
			nodes, _ := c.Nodes(ctx) // The removal says what is wrong.
			if err := c.RemoveNode(ctx, args[0]); err != nil {
				return err
			}
			if slices.ContainsFunc(nodes, func(n *v1.Node) bool { return n.Name == args[0] && n.Role == string(pki.Store) }) {
				a.Warn("%s knew the store's key. Once all nodes run this release, that works only with a certificate: for other S3 tools, change it", args[0])
			}
			return a.say(map[string]any{"removed": args[0]}, "removed %s", args[0])
		}),
	}
}

func (a *app) scrub() *cobra.Command {
	return &cobra.Command{
		Use: "scrub NODE", Short: "Have a store node verify all its data now, and repair it", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			a.Step("verifying the data of %s", args[0])
			damaged, err := c.Scrub(ctx, args[0])
			if err != nil {
				return err
			}
			return a.say(map[string]any{"node": args[0], "damaged": damaged}, "%s has %d damaged blobs to repair", args[0], damaged)
		}),
	}
}

func (a *app) listNodes(ctx context.Context, c *client.Client, _ []string) error {
	type node struct {
		Name       string `json:"name"`
		Role       string `json:"role"`
		State      string `json:"state"`
		Address    string `json:"address"`
		Detail     string `json:"detail"`
		Actors     uint32 `json:"actors"`
		Memory     int64  `json:"memory_bytes"`
		MemoryFree int64  `json:"memory_free_bytes"`
		Processor  string `json:"processor"`
		Zone       string `json:"zone"`
	}
	known, err := c.Nodes(ctx)
	if err != nil {
		return err
	}
	nodes := []node{}
	for _, n := range known {
		nodes = append(nodes, node{n.Name, n.Role, n.State, n.Address, n.Detail, n.Actors, n.MemoryBytes, n.MemoryFreeBytes, n.Processor, n.Zone})
	}
	return a.report(nodes, func(w io.Writer) {
		row(w, "NAME", "ROLE", "STATE", "ADDRESS", "ACTORS", "PROCESSOR", "DETAIL")
		for _, n := range nodes {
			var actors any = "-"
			if n.Role == "worker" {
				actors = n.Actors
			}
			row(w, n.Name, n.Role, n.State, cmp.Or(n.Address, "-"), actors, cmp.Or(n.Processor, "-"), cmp.Or(n.Detail, "-"))
		}
	})
}
