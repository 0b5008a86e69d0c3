package bench

import (
	"testing"

	"github.com/stet-run/stet/test/workloads"
)

func TestTheMixIsWeightedWhateverTheNumbersOfSamples(t *testing.T) {
	var all tally
	all.add(Idle, secondsLost, 1)
	all.add(Ticking, secondsLost, 2)
	all.add(Typical, secondsLost, 3)
	if f := all.overMix(secondsLost); f.Samples != 0 {
		t.Errorf("a mix without hot agents gives %+v", f)
	}
	for i := range 100 {
		all.add(Hot, secondsLost, float64(101+i))
	}
	if f := all.overMix(secondsLost); f.P50 != 2 || f.P99 != 175 || f.Max != 200 {
		t.Errorf("got %+v, want 2, the hot agents' third quartile, and 200", f)
	}
}

func TestEveryAgentThatCanBeHotHasTheFullSize(t *testing.T) {
	g, err := Reference(workloads.Languages, ReferenceActors, 200)
	if err != nil {
		t.Fatal(err)
	}
	var agents []*Agent
	counts := map[Pace]int{}
	for _, m := range g.Members {
		agents = append(agents, &Agent{Member: m})
		counts[m.Pace]++
	}
	if counts[Hot] != 3 || counts[Typical] != 27 || counts[Idle]+counts[Ticking] != 45 || min(counts[Idle], counts[Ticking]) < 22 {
		t.Errorf("the mix is %v", counts)
	}
	for _, pair := range pairUp(agents) {
		if pair[0].Pace == Hot && pair[1].Load.FilesMiB == 5120 && pair[1].Load.MemoryMiB == 1024 {
			counts[Hot]--
		}
	}
	if counts[Hot] != 0 {
		t.Errorf("%d hot agents have no partner of the full size", counts[Hot])
	}
}
