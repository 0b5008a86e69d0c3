package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/config"
)

func (a *app) publish() *cobra.Command {
	return &cobra.Command{
		Use: "publish NAME PORT...", Short: "Publish more ports of an actor", Args: arguments(2, many), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			req := &v1.UpdateRequest{Name: args[0]}
			for _, arg := range args[1:] {
				port, err := strconv.ParseUint(arg, 10, 16)
				if err != nil {
					return fmt.Errorf("invalid port %.80q: use 1 to 65535", arg)
				}
				req.Publish = append(req.Publish, uint32(port))
			}
			return a.outcome(c.Update(ctx, req))
		}),
	}
}

func (a *app) update() *cobra.Command {
	var (
		lifetime time.Duration
		shared   bool
		limits   limitFlags
		outbound []string
		req      v1.UpdateRequest
	)
	cmd := &cobra.Command{
		Use: "update NAME", Short: "Change an actor's limits, labels or lifetime, or share it with all tenants", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("lifetime") {
				req.Lifetime = durationpb.New(lifetime)
			}
			if cmd.Flags().Changed("shared") {
				req.Shared = &shared
			}
			if cmd.Flags().Changed("outbound") {
				req.Outbound = &v1.Outbound{Allow: outboundRules(outbound)}
			}
			if err := limits.fill(cmd, &req.MemoryBytes, &req.Cpus); err != nil {
				return err
			}
			if proto.Size(&req) == 0 {
				return usageError(cmd, errors.New("nothing to change: give --memory, --cpus, --outbound, --inject, --label, --lifetime or --shared"))
			}
			return nil
		},
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			req.Name = args[0]
			return a.outcome(c.Update(ctx, &req))
		}),
	}
	cmd.Flags().DurationVar(&lifetime, "lifetime", 0, "remove it this long from now; 0 lets it live on")
	limits.add(cmd)
	cmd.Flags().StringSliceVar(&outbound, "outbound", nil, "all the `hosts` and ranges that it may reach from now on, or none; 0.0.0.0/0 allows all")
	injectFlag{&req.Inject}.addTo(cmd, "; these replace its rules, and none removes them")
	cmd.Flags().VarP(labelFlag{&req.Labels}, "label", "l", "set a label")
	cmd.Flags().StringArrayVar(&req.RemoveLabels, "remove-label", nil, "remove the label with this `KEY`")
	// Sharing lets every tenant start from one prepared actor; the time that saves was not measured. It is off because
	// each copy has all that the actor holds, secrets too. Turn it on for a template that holds none. See
	// journal/bugs/guards-9-template-generation.md.
	cmd.Flags().BoolVar(&shared, "shared", false, "let every tenant start copies of it, with all that it holds, by 'stet fork --template'")
	return cmd
}

// limitFlags change the limits that an actor has or inherits.
type limitFlags struct {
	memory config.Size
	cpus   float64
}

func (f *limitFlags) add(cmd *cobra.Command) {
	cmd.Flags().Var(&f.memory, "memory", "another limit of memory")
	cmd.Flags().Lookup("memory").DefValue = ""
	cmd.Flags().Float64Var(&f.cpus, "cpus", 0, "another limit of processor time, in processors; 0 gives a fair share of its worker's")
}

// fill sets those that were given.
func (f *limitFlags) fill(cmd *cobra.Command, memory *int64, cpus **float64) error {
	if cmd.Flags().Changed("cpus") {
		*cpus = &f.cpus
	}
	if *memory = int64(f.memory); *memory == 0 && cmd.Flags().Changed("memory") {
		return usageError(cmd, errors.New("memory of 0 bytes is out of range: use 16MiB to 1TiB"))
	}
	return nil
}

// A labelFlag gathers KEY=VALUE pairs. A value may hold commas.
type labelFlag struct{ labels *map[string]string }

func (f labelFlag) Set(pair string) error {
	key, value, ok := strings.Cut(pair, "=")
	if !ok || key == "" {
		return errors.New("write KEY=VALUE")
	}
	if *f.labels == nil {
		*f.labels = map[string]string{}
	}
	(*f.labels)[key] = value
	return nil
}

func (labelFlag) String() string { return "" }
func (labelFlag) Type() string   { return "KEY=VALUE" }
