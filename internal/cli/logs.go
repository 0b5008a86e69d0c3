package cli

import (
	"context"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

func (a *app) logs() *cobra.Command {
	var follow bool
	cmd := &cobra.Command{
		Use: "logs NAME", Short: "Print an actor's output, across moves", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			return a.records(ctx, follow, "stream", "data", func(emit emitter) error { return c.Logs(ctx, args[0], follow, emit) },
				func(r *v1.Record) (err error) {
					if r.Stream == "stdout" {
						_, err = a.stdout.Write(r.Data)
					} else {
						_, err = a.stderr.Write(r.Data)
					}
					return err
				})
		}),
	}
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing until the actor ends")
	return cmd
}

type emitter = func(*v1.Record) error

// records reports what read emits. As JSON that is a list, or while following,
// one object a line; kindKey and dataKey name a record's stream and data.
func (a *app) records(ctx context.Context, follow bool, kindKey, dataKey string, read func(emitter) error, emit emitter) error {
	list := []map[string]string{}
	if a.format == asJSON {
		emit = func(r *v1.Record) error {
			object := map[string]string{"name": r.Name, "time": r.Time.AsTime().Format(time.RFC3339Nano), kindKey: r.Stream, dataKey: string(r.Data)}
			if follow {
				return json.NewEncoder(a.stdout).Encode(object)
			}
			list = append(list, object)
			return nil
		}
	}
	err := read(emit)
	switch {
	case follow && ctx.Err() != nil:
		return nil // An interrupt is how following ends.
	case err == nil && !follow && a.format == asJSON:
		return a.report(list, nil)
	}
	return err
}
