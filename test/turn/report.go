package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
)

// report prints what a run has done, its figures and its verdicts.
func report(out io.Writer, r *record, found findings) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintf(w, "The turn took %s.\n", r.clock(r.End))
	r.reportAgents(w)
	r.reportTimes(w)
	fmt.Fprint(w, "\nMedians\t2nd quarter\t3rd\t4th\tp99 of all\n")
	for _, name := range slices.Sorted(maps.Keys(r.Series)) {
		if m, known := r.medians(r.Series[name]); known {
			fmt.Fprintf(w, "%s\t%.1f\t%.1f\t%.1f\t%.1f\n", name, m[0], m[1], m[2], bench.Percentile(r.Series[name].within(r.span), 0.99))
		}
	}
	fmt.Fprintln(w)
	for _, rule := range rules {
		switch {
		case len(found[rule]) > 0:
			fmt.Fprintf(w, "BROKEN %d times: %s\n", len(found[rule]), rule)
			for _, text := range found[rule][:min(10, len(found[rule]))] {
				fmt.Fprintln(w, "   ", text)
			}
		case rule == ruleGrowth && !r.showsGrowth():
			fmt.Fprintf(w, "no verdict under %v: %s\n", growthNeeds, rule)
		default:
			fmt.Fprintln(w, "held:", rule)
		}
	}
}

func (r *record) reportAgents(w io.Writer) {
	fmt.Fprint(w, "\nAgent\tfailovers\trequests to the model\trepeated\tits connections\tthe longest\tusers' requests\tfailed\tusers' connections\treset\tcheckpoints\tfailed\n")
	for _, name := range slices.Sorted(maps.Keys(r.Agents)) {
		a := r.Agents[name]
		opened, replies := map[int]time.Time{}, map[int]bool{}
		var longest time.Duration
		for _, q := range a.Requests {
			if opened[q.Conn].IsZero() {
				opened[q.Conn] = q.Start
			}
			replies[q.Reply], longest = true, max(longest, q.End.Sub(opened[q.Conn]))
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%v\t%d\t%d\t%d\t%d\t%d\t%d\n", name, len(a.Losses), len(a.Requests), len(a.Requests)-len(replies), len(opened), longest.Round(time.Second),
			len(a.Probes), count(a.Probes, func(p probe) bool { return p.Err != "" }),
			len(a.Echoes), count(a.Echoes, func(e echo) bool { return e.Err != "" }),
			len(a.Checkpoints), count(a.Checkpoints, func(c checkpoint) bool { return c.Err != "" }))
	}
}

func count[T any](list []T, counts func(T) bool) int {
	return len(list) - len(slices.DeleteFunc(slices.Clone(list), counts))
}

func (r *record) reportTimes(w io.Writer) {
	times := map[string][]float64{}
	add := func(name string, seconds float64) { times[name] = append(times[name], seconds) }
	for _, s := range r.Steps {
		add(r.Nodes[s.Node]+": "+s.Kind, s.End.Sub(s.Start).Seconds())
		for _, f := range s.Failovers {
			if f.Error == "" {
				add("lost at a death", r.lost(f))
				add("lost at a death, "+string(f.Pace), r.lost(f))
				add("lost, part: the cut's age", f.Age)
				add("lost, part: until it works at its rate", f.Back)
				add("silence at a death", f.Heard)
			}
		}
	}
	fmt.Fprint(w, "\nSeconds\tcount\tp50\tp99\tworst\n")
	for _, name := range slices.Sorted(maps.Keys(times)) {
		v := slices.Sorted(slices.Values(times[name]))
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.1f\t%.1f\n", name, len(v), bench.Percentile(v, 0.5), bench.Percentile(v, 0.99), v[len(v)-1])
	}
}

// lost returns the seconds that a failover has cost, with a reply that had to be asked for again.
func (r *record) lost(f bench.Failover) float64 {
	first := map[int]time.Time{}
	for _, q := range r.Agents[f.Agent].Requests {
		asked, again := first[q.Reply]
		if again && outage(f).overlaps(instant(q.Start)) {
			return f.LostWithRepeat(asked, q.Start)
		}
		first[q.Reply] = q.Start
	}
	return f.Lost
}
