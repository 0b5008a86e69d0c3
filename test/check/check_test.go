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

// play records stories on a new cluster, and judges them without the limits that depend on the machine's speed.
func play(t *testing.T, load record.Load, stories ...string) (*history.History, *judge.Verdict) {
	load.Seed = 1
	plan := chaos.Plan{Seed: load.Seed, Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Stories: stories}
	h, err := runLocal(t.Context(), localtest.Binary(t), t.TempDir(), load, plan)
	if err != nil {
		t.Fatal(err)
	}
	v := judge.Judge(h, judge.Limits{})
	report(t.Output(), h, v)
	return h, v
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	small := slices.DeleteFunc(slices.Clone(history.Special), func(k history.Kind) bool { return k == history.Huge })
	_, v := play(t, record.Load{Actors: 4, Special: small},
		"death-in-commit", "only-outside", "store-wipe", "death-after-drain", "controller-outage", "restart", "greedy-neighbour", "power-cut")
	for p := judge.Durable; p < judge.Promises; p++ {
		if v.Broken(p) || v.Checked[p] == 0 && p != judge.ShortPauses {
			t.Errorf("%q was broken, or not tested", p)
		}
	}
}

func TestErrandsGoRight(t *testing.T) {
	if h, v := play(t, record.Load{Actors: 1}, "errands", "planned-restart"); len(v.Violations) > 0 || len(h.Errands) == 0 {
		t.Error("a promise was broken, or no errand ran")
	}
}

func TestALockOnTheDiskHoldsUnderFaults(t *testing.T) {
	load := record.Load{Special: slices.Repeat([]history.Kind{history.Locking}, 3)}
	if _, v := play(t, load, "death-in-commit", "death-after-drain", "restart"); len(v.Violations) > 0 || v.Checked[judge.Durable] == 0 {
		t.Error("a promise was broken, or not tested")
	}
}

func TestPromisesHoldForAHotActor(t *testing.T) {
	load := record.Load{Special: []history.Kind{history.Hot}, Node: "worker-1"}
	if _, v := play(t, load, "hot-owner-fails", "hot-both-fail", "hot-store-fails"); len(v.Violations) > 0 || v.Checked[judge.Durable] == 0 {
		t.Error("a promise was broken, or not tested")
	}
}

func TestPromisesHoldForBurstyActors(t *testing.T) {
	t.Parallel()
	load := record.Load{Actors: 2, Bursty: true}
	h, v := play(t, load, "hot-unheard", "hot-unheard-successor-restarts", "hot-saved-and-both-lost")
	if len(v.Violations) > 0 || v.Cases["noneIsHeardEarly"] == 0 {
		t.Error("a promise was broken, or not tested")
	}
	heard := map[history.Channel]bool{}
	for _, a := range h.Actors {
		for _, w := range a.Words {
			heard[w.Channel] = true
		}
	}
	for _, channel := range []history.Channel{history.ByDatagram, history.ByLookUp, history.ByLog, history.ByCommand, history.ByFile, history.ByEvent, history.ByAnswer} {
		if !heard[channel] {
			t.Errorf("no instance was heard by %s", channel)
		}
	}
}

func TestConversationsUnderTLSAreExactThroughDeaths(t *testing.T) {
	t.Parallel()
	load := record.Load{Special: []history.Kind{history.Streaming, history.DurableStreams, history.DurableStreams}, Node: "worker-1"}
	if h, v := play(t, load, "death", "death-in-commit"); len(v.Violations) > 0 || v.Failovers == 0 || !conversed(h) {
		t.Error("a promise was broken, or not tested")
	}
}

func conversed(h *history.History) bool {
	for _, a := range h.Actors {
		if slices.ContainsFunc(a.Streams, func(s history.Stream) bool { return s.Heard > 0 }) {
			return true
		}
	}
	return false
}
