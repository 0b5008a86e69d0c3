package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/config"
	"github.com/stet-run/stet/internal/controller"
	"github.com/stet-run/stet/internal/gateway"
	"github.com/stet-run/stet/internal/pki"
	"github.com/stet-run/stet/internal/store"
	"github.com/stet-run/stet/internal/worker"
)

func (a *app) roles() []*cobra.Command {
	return []*cobra.Command{
		role(a, pki.Worker, "Run actors on this machine", config.File.Worker, worker.Run),
		role(a, pki.Store, "Run a node of the replicated store", config.File.Store, store.Run),
		role(a, pki.Controller, "Run a controller: the API, placement and failover", config.File.Controller, controller.Run),
		role(a, pki.Gateway, "Route requests to actors' published ports", config.File.Gateway, gateway.Run),
	}
}

func role[C any](a *app, r pki.Role, short string, settings func(config.File) (C, error), run func(context.Context, C) error) *cobra.Command {
	var (
		path     string
		level    slog.Level
		override func(*config.File)
	)
	cmd := &cobra.Command{
		Use: string(r) + " --config BUNDLE", Short: short, Args: arguments(0, 0),
		Long: short + ".\n\nThe bundle comes from 'stet init' or 'stet issue'. A flag overrides its key of the same name.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			if path == "" {
				return fmt.Errorf("a %s needs credentials: give --config a bundle from 'stet init' or 'stet issue %[1]s'", r)
			}
			f, err := config.Load(path)
			if err != nil {
				return err
			}
			override(&f)
			if path, err = filepath.Abs(path); err != nil {
				return err
			}
			f.Hide = append(f.Hide, path)
			c, err := settings(f)
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if options := (&slog.HandlerOptions{Level: level}); a.format == asJSON {
				slog.SetDefault(slog.New(slog.NewJSONHandler(a.stderr, options)))
			} else {
				slog.SetDefault(slog.New(slog.NewTextHandler(a.stderr, options)))
			}
			ctx := cmd.Context()
			if err := run(ctx, c); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		},
	}
	cmd.Flags().StringVarP(&path, "config", "c", "", "the node's `bundle`")
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	override = config.Flags(cmd.Flags(), r)
	return cmd
}
