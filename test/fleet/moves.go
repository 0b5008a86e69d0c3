package main

import (
	"context"
	"slices"
	"strconv"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/test/workloads"
)

// named returns the languages with those names, or all if there are none.
func named(names []string) []workloads.Language {
	return slices.DeleteFunc(slices.Clone(workloads.Languages), func(l workloads.Language) bool { return len(names) > 0 && !slices.Contains(names, l.Name) })
}

func moves(ctx context.Context, f bench.Fleet, times, worker, pace string, names []string) (figures []bench.Figure, err error) {
	count, err := strconv.Atoi(times)
	if err != nil {
		return nil, err
	}
	languages := named(names)
	if len(languages) == 0 {
		return nil, errUsage
	}
	size, groups := bench.Size{MemoryMiB: *memory, FilesMiB: *files}, make([]bench.Group, 1)
	switch pace {
	case "reference":
		groups[0], err = bench.Reference(languages, *actors, *files)
	case "mixed":
		groups[0] = bench.WithoutHot(*actors, size)
	default:
		groups, err = bench.Solo(languages, []string{pace}, size)
	}
	for i := 0; i < len(groups) && err == nil; i++ {
		var more []bench.Figure
		more, err = f.Moves(ctx, groups[i], worker, count, *calm)
		for _, figure := range more {
			figure.Name = groups[i].Name + ": " + figure.Name
			figures = append(figures, figure)
		}
	}
	return figures, err
}
