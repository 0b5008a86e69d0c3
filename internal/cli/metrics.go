package cli

import (
	"context"
	"errors"
	"net/url"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/client"
)

func (a *app) metrics() *cobra.Command {
	return &cobra.Command{
		Use: "metrics NODE", Short: "Print a node's metrics in Prometheus's text format", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			text, err := c.Metrics(ctx, args[0])
			if err != nil {
				return err
			}
			if a.format == asJSON {
				return a.report(map[string]string{"node": args[0], "metrics": string(text)}, nil)
			}
			_, err = a.stdout.Write(text)
			return err
		}),
	}
}

func (a *app) health() *cobra.Command {
	return &cobra.Command{
		Use: "health NODE", Short: "Fail, with the reason, unless a node can do its job", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.Health(ctx, args[0]); err != nil {
				return err
			}
			return a.say(map[string]any{"node": args[0], "healthy": true}, "%s is healthy", args[0])
		}),
	}
}

func (a *app) profile() *cobra.Command {
	var seconds uint16
	cmd := &cobra.Command{
		Use: "profile NODE KIND", Short: "Write a Go profile of a node to standard output", Args: arguments(2, 2),
		Long:    "Write a Go profile of a node to standard output. KIND is cpu, trace, heap, allocs or goroutine.",
		Example: "  stet node profile worker-1 cpu > cpu.out && go tool pprof cpu.out",
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			kind, options := args[1], url.Values{}
			switch kind {
			case "cpu":
				kind = "profile"
				fallthrough
			case "trace":
				options.Set("seconds", strconv.Itoa(max(1, int(seconds))))
			case "heap", "allocs", "goroutine":
			default:
				return errors.New("unknown kind of profile: use cpu, trace, heap, allocs or goroutine")
			}
			if _, ok := terminal(a.stdout); ok {
				return errors.New("a profile is not text: redirect the output to a file")
			}
			a.Step("profiling %s", args[0])
			data, err := c.Profile(ctx, args[0], kind, options)
			if err == nil {
				_, err = a.stdout.Write(data)
			}
			return err
		}),
	}
	cmd.Flags().Uint16Var(&seconds, "seconds", 10, "how long to record cpu or trace")
	return cmd
}
