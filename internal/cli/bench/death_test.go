package bench

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stet-run/stet/test/workloads"
)

func TestTurnsCountFromTheFirstSecondAtNineTenthsOfTheRate(t *testing.T) {
	died := time.UnixMilli(1_000_000)
	// The ring has wrapped, and has a slot that is unused. The agent made 100 turns a second before the death, 50 from 2 s after it, and 100 from 4 s.
	marks := []workloads.Mark{
		{Ms: 1_004_000, Turn: 600}, {Ms: 1_005_000, Turn: 700}, {},
		{Ms: 998_000, Turn: 400}, {Ms: 999_000, Turn: 500}, {Ms: 1_002_000, Turn: 500}, {Ms: 1_003_000, Turn: 550},
	}
	progress := since(marks, died)
	if back, found := regained(progress, 100); !found || back != 4*time.Second || progress[0].at != 2*time.Second {
		t.Errorf("it ran after %v and was back after %v (%v), want 2s and 4s", progress[0].at, back, found)
	}
	if back, found := regained(progress[:3], 100); found {
		t.Errorf("at half its rate it was back after %v", back)
	}
}

func TestAnAimedBurstBeginsShortlyBeforeTheDeath(t *testing.T) {
	death := time.Now()
	var b burster
	b.aim(death)
	if b.due(death.Add(-mostAim)) || !b.due(death.Add(-leastAim)) || b.due(death) {
		t.Errorf("%d bursts were asked for, the last %v before the death", b.count, death.Sub(b.began))
	}
}

func TestASilentAgentHidesNoOthersRateAndKeepsItsEarlierOne(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no reply", http.StatusBadGateway) }))
	defer server.Close()
	agent := func(pace Pace) *Agent {
		return &Agent{Member: Member{Pace: pace, Load: workloads.Load{SleepMs: 100}}, url: server.URL, web: server.Client()}
	}
	deaths := &trial{Bench: new(Bench), agents: []*Agent{agent(Typical), agent(Typical), agent(Ticking)}}
	deaths.rates.Store(deaths.agents[0], 400.0)
	victims := make([]victim, 3)
	failures := deaths.takeRates(t.Context(), victims, time.Now().Add(prelude), true)
	if failures[0] != nil || victims[0].rate != 400 || failures[1] == nil || failures[2] != nil || victims[2].rate != 10 {
		t.Errorf("the rates are %v, with the errors %v", victims, failures)
	}
}
