//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/join"
	"github.com/stet-run/stet/internal/control/gateway"
	"github.com/stet-run/stet/internal/store"
)

func (a *app) roles() []*cobra.Command {
	return append(a.engineRoles(),
		role(a, pki.Store, "Run a node of the replicated store", config.File.Store, store.Run),
		role(a, pki.Gateway, "Route requests to actors' published ports", config.File.Gateway, gateway.Run),
		a.issuer(),
	)
}

func role[C any](a *app, r pki.Role, short string, settings func(config.File) (C, error), run func(context.Context, C) error) *cobra.Command {
	var (
		path     string
		level    slog.Level
		override func(*config.File)
	)
	cmd := &cobra.Command{
		Use: string(r) + " [--config BUNDLE]", Short: short, Args: arguments(0, 0),
		Long: short + ".\n\nThe bundle comes from 'stet init' or 'stet issue'. A flag overrides its key of the same name.\n" +
			"Without --config, " + tokenVariable + " holds the token from 'stet issue --token'.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			f, source, err := a.nodeBundle(r, path, cmd.Flags().Changed("issuers"))
			if err != nil {
				return err
			}
			if source == tokenVariable && f.Sealed == "" && len(f.Issuers) == 0 {
				a.Warn("%s holds credentials that never expire: keep them as secret as a bundle, or issue a new token", source)
			}
			f, err = f.Redeem(cmd.Context(), clusterDir(), func(why error) { a.Warn("waiting for a controller to accept the token: %v", why) })
			if err != nil {
				return err
			}
			override(&f)
			ctx, fail := context.WithCancelCause(cmd.Context())
			defer fail(nil)
			var member *join.Member
			if len(f.Issuers) > 0 {
				member = &join.Member{Role: r, Given: f, Dir: clusterDir()}
				if f, err = member.Join(ctx, func(why error) { a.Warn("waiting for an issuer: %v", why) }); err != nil {
					return err
				}
				override(&f)
			}
			if filepath.IsAbs(source) {
				f.Hide = append(f.Hide, source)
			}
			c, err := settings(f)
			if err != nil {
				return fmt.Errorf("%s: %w", source, err)
			}
			if options := (&slog.HandlerOptions{Level: level, ReplaceAttr: withoutPrograms}); a.format == asJSON {
				slog.SetDefault(slog.New(slog.NewJSONHandler(a.stderr, options)))
			} else {
				slog.SetDefault(slog.New(slog.NewTextHandler(a.stderr, options)))
			}
			if err := priority.Raise(); err != nil {
				slog.Warn("busy programs on this machine can delay the node", "error", err)
			}
			if member != nil {
				running, stop := context.WithCancel(context.WithoutCancel(ctx)) // A worker's drain goes on long after SIGTERM.
				defer stop()
				go func() { fail(member.KeepRenewed(running)) }()
			}
			if f.HealthListen != "" {
				l, err := net.Listen("tcp", f.HealthListen)
				if err != nil {
					return fmt.Errorf("health-listen: %w", err)
				}
				serving, stop := context.WithCancel(context.WithoutCancel(ctx))
				defer stop()
				go func() { _ = rpc.Serve(serving, l, nil, monitor.Probes(ctx)) }() // Whoever probes it sees a failure.
			}
			err = run(ctx, c)
			if cause := context.Cause(ctx); errors.Is(cause, pki.ErrRevoked) {
				return cause
			} else if ctx.Err() == nil || !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVarP(&path, "config", "c", "", "the node's `bundle`; - reads it, or a token, from standard input")
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	override = config.Flags(cmd.Flags(), r)
	return cmd
}

// tokenVariable holds a node's token. No flag does, since any user can read a command line.
const tokenVariable = "STET_TOKEN"

// nodeBundle reads a node's bundle. Source is its absolute path, or else says where it came from.
func (a *app) nodeBundle(r pki.Role, path string, hasIssuers bool) (f config.File, source string, err error) {
	token := os.Getenv(tokenVariable)
	if err := os.Unsetenv(tokenVariable); err != nil { // No child inherits it.
		return f, "", err
	}
	switch {
	case path == "-":
		source = "standard input"
		f, err = config.Parse(source, a.stdin)
	case path != "":
		if source, err = filepath.Abs(path); err == nil {
			f, err = config.Load(source)
		}
	case token != "":
		source = tokenVariable
		f, err = config.Parse(source, strings.NewReader(token))
	case hasIssuers:
		source = "the issuer's bundle"
	default:
		err = fmt.Errorf("a %s needs credentials: give --config a bundle from 'stet issue %[1]s', or set %s to its token", r, tokenVariable)
	}
	return f, source, err
}
