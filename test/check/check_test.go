package main

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/test/check/chaos"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
	"github.com/stet-run/stet/test/check/record"
)

// The limits that depend on the machine's speed are off.
func TestPromisesHoldUnderFaults(t *testing.T) {
	plan := chaos.Plan{Seed: 1, Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Stories: []string{
		"death-in-commit", "only-outside", "store-wipe", "death-after-drain", "controller-outage", "restart", "greedy-neighbour", "power-cut",
	}}
	small := slices.DeleteFunc(slices.Clone(history.Special), func(k history.Kind) bool { return k == history.Huge })
	h, err := runLocal(t.Context(), localtest.Binary(t), t.TempDir(), record.Load{Actors: 4, Special: small, Seed: plan.Seed}, plan)
	if err != nil {
		t.Fatal(err)
	}
	v := judge.Judge(h, judge.Limits{})
	report(t.Output(), h, v)
	for p := judge.Durable; p < judge.Promises; p++ {
		if v.Broken(p) || v.Checked[p] == 0 && p != judge.ShortPauses {
			t.Errorf("%q was broken, or not tested", p)
		}
	}
}

func TestErrandsGoRight(t *testing.T) {
	plan := chaos.Plan{Seed: 1, Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Stories: []string{"errands", "planned-restart"}}
	h, err := runLocal(t.Context(), localtest.Binary(t), t.TempDir(), record.Load{Actors: 1, Seed: plan.Seed}, plan)
	if err != nil {
		t.Fatal(err)
	}
	v := judge.Judge(h, judge.Limits{})
	if report(t.Output(), h, v); len(v.Violations) > 0 || len(h.Errands) == 0 {
		t.Error("a promise was broken, or no errand ran")
	}
}
