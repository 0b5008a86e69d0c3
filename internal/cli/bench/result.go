package bench

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

// A Figure is one row of a benchmark: what was measured, over which agents.
type Figure struct {
	Group   string  `json:"group"`
	Pace    Pace    `json:"pace"`
	Name    string  `json:"name"`
	Samples int     `json:"samples"`
	P50     float64 `json:"p50"`
	P99     float64 `json:"p99"`
	Max     float64 `json:"max"`
}

// A tally collects samples. Goroutines may share it.
type tally struct {
	mu      sync.Mutex
	order   []series
	samples map[series][]float64
}

type series struct {
	pace Pace
	name string
}

func (t *tally) add(pace Pace, name string, value float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := series{pace, name}
	if t.samples == nil {
		t.samples = map[series][]float64{}
	}
	if t.samples[key] == nil {
		t.order = append(t.order, key)
	}
	t.samples[key] = append(t.samples[key], value)
}

func (t *tally) figures(group string) (figures []Figure) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, pace := range []Pace{Ticking, Idle, Typical, busy, Bursting, Hot, anyPace} {
		for _, key := range t.order {
			if key.pace == pace {
				v := slices.Sorted(slices.Values(t.samples[key]))
				figures = append(figures, Figure{group, pace, key.name, len(v), Percentile(v, 0.5), Percentile(v, 0.99), v[len(v)-1]})
			}
		}
	}
	for _, name := range []string{silence, secondsLost} {
		if f := t.overMix(name); f.Samples > 0 {
			f.Group = group
			figures = append(figures, f)
		}
	}
	return figures
}

const (
	secondsLost = "seconds lost"
	silence     = "silence (s)"
)

// overMix weighs the paces' samples by their shares of a fleet, whatever their numbers here. Bursting agents count as hot.
// It has none if a pace has none.
func (t *tally) overMix(name string) Figure {
	of := func(pace Pace) []float64 { return t.samples[series{pace, name}] }
	type sample struct{ value, weight float64 }
	var all []sample
	for share, values := range map[float64][]float64{0.60: slices.Concat(of(Idle), of(Ticking)), 0.36: of(Typical), 0.04: slices.Concat(of(Hot), of(Bursting))} {
		if len(values) == 0 {
			return Figure{}
		}
		for _, v := range values {
			all = append(all, sample{v, share / float64(len(values))})
		}
	}
	slices.SortFunc(all, func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	at := func(p float64) (value float64) {
		for i := 0; i < len(all) && p > 1e-9; i++ {
			value, p = all[i].value, p-all[i].weight
		}
		return value
	}
	return Figure{Pace: anyPace, Name: name + ", weighted 60/36/4", Samples: len(all), P50: at(0.5), P99: at(0.99), Max: at(1)}
}

// anyPace marks a figure of the whole worker.
const anyPace Pace = "all"

// Percentile uses the nearest rank, so the 99th of under 100 samples is their maximum.
func Percentile(sorted []float64, p float64) float64 {
	return sorted[int(math.Ceil(p*float64(len(sorted))))-1]
}
