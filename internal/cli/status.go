package cli

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/status"
)

func (a *app) status() *cobra.Command {
	var web bool
	var port uint16
	cmd := &cobra.Command{
		Use: "status [--web]", Short: "Show the work at risk and what needs attention, here or in a browser", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			o, err := c.Overview(ctx)
			if err != nil {
				return err
			}
			if web {
				return a.servePage(ctx, c, port)
			}
			text, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(o)
			if err != nil {
				return err
			}
			return a.report(json.RawMessage(text), func(w io.Writer) { writeOverview(w, o) })
		}),
	}
	// The page keeps the status in view. It is off because it opens a port
	// and runs until it is interrupted. Turn it on to watch a cluster in a browser. See journal/packaging.md.
	cmd.Flags().BoolVar(&web, "web", false, "serve a page on this machine's loopback until interrupted, and print its secret URL")
	cmd.Flags().Uint16Var(&port, "port", 0, "the page's port (default any)")
	return cmd
}

func (a *app) servePage(ctx context.Context, c *client.Client, port uint16) error {
	l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return err
	}
	defer l.Close()
	path, mux := "/"+rand.Text(), http.NewServeMux()
	mux.Handle("GET "+path, status.Page(c.Overview))
	url := "http://" + l.Addr().String() + path
	if err := a.say(map[string]string{"url": url}, "%s", url); err != nil {
		return err
	}
	return rpc.Serve(ctx, l, nil, mux)
}

func writeOverview(w io.Writer, o *v1.OverviewResponse) {
	for _, state := range slices.Sorted(maps.Keys(o.States)) {
		row(w, "Actors "+state+":", o.States[state])
	}
	row(w, "Oldest unsaved work:", status.Span(o.Risk.GetOldest()))
	row(w, "Work at risk, one actor:", status.Span(o.Risk.GetMostAtRisk()))
	row(w, "Work at risk, all actors:", status.AtRisk(o.Risk))
	if o.Uncounted > 0 {
		row(w, "Unreachable and not counted:", o.Uncounted)
	}
	row(w, "Longest last pause:", status.Span(o.Risk.GetPause()))
	row(w, "Cannot be saved:", o.Risk.GetBlocked())
	for _, shortage := range status.Shortages(o) {
		row(w, "Memory missing:", shortage)
	}
	for _, n := range o.Nodes {
		if n.Node.State != "ready" || strings.HasPrefix(n.Node.Detail, status.Warning) {
			row(w, n.Node.Name+":", n.Node.State+" "+n.Node.Detail)
		}
	}
	for _, actor := range o.Actors {
		if problem := status.Problem(actor); problem != "" {
			row(w, actor.Name+":", actor.State+", "+problem)
		}
	}
}
