package main

import (
	"slices"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
)

const (
	// growthFactor is by how much a figure may rise beyond its noise. One that rises steadily from zero more than doubles.
	growthFactor = 1.25
	// growthNeeds is the shortest turn whose growth is judged. In a shorter one, caches and histories are still filling.
	growthNeeds = 20 * time.Minute
)

func (r *record) showsGrowth() bool { return r.End.Sub(r.Start) >= growthNeeds }

// medians returns those of the second, third and fourth quarter of the time until the first elder was retired, if each has a sample.
func (r *record) medians(s *series) (medians [3]float64, known bool) {
	end := r.End
	for _, step := range r.Steps {
		if step.Kind == replaced && (step.Node == elderEgress || slices.Contains(elders, step.Node)) && step.Start.Before(end) {
			end = step.Start
		}
	}
	quarter := end.Sub(r.Start) / 4
	for i := range medians {
		from := r.Start.Add(time.Duration(i+1) * quarter)
		values := s.within(span{from, from.Add(quarter)})
		if len(values) == 0 {
			return medians, false
		}
		medians[i] = bench.Percentile(values, 0.5)
	}
	return medians, true
}

// within returns the values of a span, sorted.
func (s *series) within(when span) (values []float64) {
	for _, p := range s.Points {
		if when.overlaps(instant(p.At)) {
			values = append(values, p.Value)
		}
	}
	slices.Sort(values)
	return values
}
