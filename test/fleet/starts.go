package main

import (
	"context"

	"github.com/spf13/pflag"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/test/workloads"
)

func starts(ctx context.Context, f bench.Fleet, worker string, names []string) (_ []bench.Figure, err error) {
	languages := make([]workloads.Language, len(names))
	for i, name := range names {
		if languages[i], err = workloads.Find(name); err != nil {
			return nil, err
		}
	}
	group, err := bench.Reference(languages, *actors, *files)
	for i, m := range group.Members {
		if pflag.CommandLine.Changed("memory") && m.Pace != bench.Hot {
			group.Members[i].Load.MemoryMiB, group.Members[i].Load.FilesMiB = *memory, *files
		}
	}
	if *soloPace != "" {
		var solos []bench.Group
		solos, err = bench.Solo(languages, []string{*soloPace}, bench.Size{MemoryMiB: *memory, FilesMiB: *files})
		group.Members = nil
		for _, solo := range solos {
			group.Members = append(group.Members, solo.Members...)
		}
	}
	if err != nil {
		return nil, err
	}
	return f.Starts(ctx, group, worker, *calm)
}
