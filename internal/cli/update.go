package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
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
		req      v1.UpdateRequest
	)
	cmd := &cobra.Command{
		Use: "update NAME", Short: "Give an actor a new lifetime, or share it with all tenants", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("lifetime") {
				req.Lifetime = durationpb.New(lifetime)
			}
			if cmd.Flags().Changed("shared") {
				req.Shared = &shared
			}
			if req.Lifetime == nil && req.Shared == nil {
				return usageError(cmd, errors.New("nothing to change: give --lifetime or --shared"))
			}
			return nil
		},
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			req.Name = args[0]
			return a.outcome(c.Update(ctx, &req))
		}),
	}
	cmd.Flags().DurationVar(&lifetime, "lifetime", 0, "remove it this long from now; 0 lets it live on")
	// Sharing lets every tenant start from one prepared actor; the time that saves was not measured. It is off because
	// each copy has all that the actor holds, secrets too. Turn it on for a template that holds none. See
	// journal/bugs/guards-9-template-generation.md.
	cmd.Flags().BoolVar(&shared, "shared", false, "let every tenant start copies of it, with all that it holds, by 'stet fork --template'")
	return cmd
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
