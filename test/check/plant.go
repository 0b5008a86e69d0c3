package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/test/check/chaos"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
	"github.com/stet-run/stet/test/check/plant"
	"github.com/stet-run/stet/test/check/record"
)

func plantCommand(o *options) *cobra.Command {
	var names []string
	for _, bug := range plant.All {
		names = append(names, bug.Name)
	}
	return &cobra.Command{
		Use: "plant [BUG...]", Short: "Build Stet with one known bug after another, and see each caught",
		ValidArgs: names, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, chosen []string) error {
			if err := o.prepare(); err != nil {
				return err
			}
			var missed []error
			for rule, bug := range plant.All {
				if len(chosen) > 0 && !slices.Contains(chosen, bug.Name) {
					continue
				}
				dir := filepath.Join(o.dir, bug.Name)
				binary, err := plant.Build(cmd.Context(), dir, bug)
				if err != nil {
					return err
				}
				plan := chaos.Plan{Seed: o.seed, Stories: bug.Stories, Direct: bug.Kind == history.Streaming && bug.Breaks == judge.Connected, Log: slog.New(slog.DiscardHandler)}
				load := record.Load{Actors: o.actors, Seed: o.seed}
				if rule != "" {
					plan.Bursty, load.Bursty, load.Actors = true, true, 4
				} else if bug.Kind != history.Plain {
					load.Actors, load.Special = 0, slices.Repeat([]history.Kind{bug.Kind}, 4)
				}
				h, err := runLocal(cmd.Context(), binary, dir, load, plan)
				if h == nil || cmd.Context().Err() != nil {
					return fmt.Errorf("%s: %w", bug.Name, err)
				}
				if err := errors.Join(os.Remove(binary), h.Save(filepath.Join(dir, "history.json"))); err != nil {
					return err
				}
				found := judge.Judge(h, o.limits).Violations
				if i := slices.IndexFunc(found, func(v judge.Violation) bool { return v.Promise == bug.Breaks && (rule == "" || v.Rule == rule) }); i >= 0 {
					fmt.Printf("caught  %s (%s): %s\n", bug.Name, bug.Breaks, found[i].Text)
				} else {
					missed = append(missed, fmt.Errorf("%s was not caught: see %s", bug.Name, dir), err)
				}
			}
			return errors.Join(missed...)
		},
	}
}
