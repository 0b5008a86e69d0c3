package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

func (a *app) fork() *cobra.Command {
	var (
		from     string
		template bool
		limits   limitFlags
		outbound []string
		lifetime time.Duration
		req      v1.ForkRequest
	)
	cmd := &cobra.Command{
		Use: "fork NAME NEW", Short: "Start a copy of an actor", Args: arguments(2, 2), ValidArgsFunction: completeActor,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("lifetime") {
				req.Lifetime = durationpb.New(lifetime)
			}
			if req.Env = environment(req.Env); cmd.Flags().Changed("outbound") {
				req.Outbound = &v1.Outbound{Allow: outboundRules(outbound)}
			}
			return limits.fill(cmd, &req.MemoryBytes, &req.Cpus)
		},
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) (err error) {
			req.Name, req.NewName = args[0], args[1]
			if template {
				req.Name, req.Template = "", args[0]
			}
			if from != "" {
				if req.Generation, err = findGeneration(ctx, c, args[0], from); err != nil {
					return err
				}
			}
			a.Step("forking %s", args[0])
			return a.outcome(c.ForkWith(ctx, &req))
		}),
	}
	cmd.Flags().StringVar(&from, "generation", "", "the number or label of a kept generation (default: the actor as it is now)")
	// With this a tenant starts from an actor that an admin has prepared; the time that saves was not measured. It is off
	// because NAME otherwise means the caller's own actor. Turn it on to copy a shared one. See
	// journal/bugs/guards-9-template-generation.md.
	cmd.Flags().BoolVar(&template, "template", false, "NAME is an actor that an admin has shared with all tenants: start from its newest generation")
	cmd.Flags().DurationVar(&lifetime, "lifetime", 0, "remove the copy this long from now; 0 lets it live on (default: as long as NAME was given, or 0 with --suspended)")
	cmd.Flags().VarP(labelFlag{&req.Labels}, "label", "l", "add to the labels that the copy inherits")
	limits.add(cmd)
	cmd.Flags().StringArrayVarP(&req.Env, "env", "e", nil, "set `NAME=VALUE` for the copy's later commands, or pass on NAME from this environment")
	cmd.Flags().StringSliceVar(&outbound, "outbound", nil, "all the `hosts` and ranges that the copy may reach, or none (default: those of NAME)")
	injectFlag{&req.Inject}.addTo(cmd, "; or none (default: the rules of NAME)")
	cmd.Flags().StringVar(&req.Node, "node", "", "the worker to start on")
	// ForkRequest.suspended says what this gains, and why it is off.
	cmd.Flags().BoolVar(&req.Suspended, "suspended", false, "do not run the copy: keep it for later forks")
	cmd.MarkFlagsMutuallyExclusive("template", "generation")
	return cmd
}
