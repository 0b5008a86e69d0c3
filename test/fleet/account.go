package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
)

// What a successor does during one step between readings. The first that holds counts.
const (
	forLease  = "waiting for the lease"
	computing = "computing"
	sending   = "on its link"
	onDisk    = "on its disk"
	forCommit = "waiting for the commit"
	forOthers = "waiting otherwise"
)

var states = []string{forLease, computing, sending, onDisk, forCommit, forOthers}

// A part of a machine is saturated from this share of its capacity on. A link's capacity is the most that any machine has moved in a second.
const saturated = 0.7

// An account is the record of one run of deaths.sh.
type account struct {
	// failovers are in the order of their seconds lost.
	failovers []bench.Failover
	machines  map[string][]reading
	linkRate  float64
}

// printAccount prints, in Markdown, where the time of the failovers in a directory went.
func printAccount(w io.Writer, dir string) (err error) {
	a := account{machines: map[string][]reading{}}
	if a.failovers, err = readLines[bench.Failover](filepath.Join(dir, "failovers")); err != nil {
		return err
	}
	a.failovers = slices.DeleteFunc(a.failovers, func(f bench.Failover) bool {
		if f.Error != "" {
			fmt.Fprintf(w, "%s has no figures for the death at %s: %s\n\n", f.Agent, f.Died.Format(time.TimeOnly), f.Error)
		}
		return f.Error != ""
	})
	paths, _ := filepath.Glob(filepath.Join(dir, "*.samples")) // The pattern is valid.
	for _, path := range paths {
		all, err := readLines[reading](path)
		if err != nil {
			return err
		}
		a.machines[strings.TrimSuffix(filepath.Base(path), ".samples")] = all
		for i, second := 0, int(time.Second/sampleStep); i+second < len(all); i++ {
			a.linkRate = max(a.linkRate, between(all[i], all[i+second]).link())
		}
	}
	if len(a.failovers) == 0 || len(a.machines) == 0 {
		return fmt.Errorf("%s has no failovers, or no samples", dir)
	}
	slices.SortFunc(a.failovers, func(x, y bench.Failover) int { return cmp.Compare(x.Lost, y.Lost) })
	for _, table := range []func(io.Writer){a.phases, a.shares, a.last, a.roles} {
		table(w)
		fmt.Fprintln(w)
	}
	a.scatter(w)
	return nil
}

// scatter prints how many of each death's agents its busiest successor took.
func (a account) scatter(w io.Writer) {
	taken := map[int64]map[string]int{}
	for _, f := range a.failovers {
		if taken[f.Died.Unix()] == nil {
			taken[f.Died.Unix()] = map[string]int{}
		}
		taken[f.Died.Unix()][f.To]++
	}
	var shares []string
	for _, died := range slices.Sorted(maps.Keys(taken)) {
		most, all := 0, 0
		for _, count := range taken[died] {
			most, all = max(most, count), all+count
		}
		shares = append(shares, fmt.Sprintf("%d of %d", most, all))
	}
	fmt.Fprintf(w, "The deaths' busiest successors took %s.\n", strings.Join(shares, ", "))
}

// readLines reads lines of JSON, of which a kill may have cut the last short.
func readLines[T any](path string) (all []T, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); ; {
		var line T
		if err := lines.Decode(&line); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		all = append(all, line)
	}
}

// between returns what the counters have gained each second.
func between(from, to reading) reading {
	rate := func(a, b float64) float64 { return (b - a) / to.At.Sub(from.At).Seconds() }
	return reading{
		Busy: rate(from.Busy, to.Busy), Idle: rate(from.Idle, to.Idle), Stolen: rate(from.Stolen, to.Stolen),
		DiskBusy: rate(from.DiskBusy, to.DiskBusy), Read: rate(from.Read, to.Read), Written: rate(from.Written, to.Written),
		Sent: rate(from.Sent, to.Sent), Received: rate(from.Received, to.Received),
	}
}

func (r reading) link() float64 { return max(r.Sent, r.Received) }

func header(w io.Writer, names ...string) {
	cells(w, names...)
	fmt.Fprintln(w, strings.Repeat("|---", len(names))+"|")
}

func cells(w io.Writer, texts ...string) { fmt.Fprintln(w, "|", strings.Join(texts, " | "), "|") }

// phases prints when half, nine tenths and the last of each pace's agents had ended each phase.
func (a account) phases(w io.Writer) {
	header(w, "Half, 90%, last", "Age of the cut", "Listed as dead", "First turn", "Heard", "90% of its rate", "Lost")
	for _, pace := range []bench.Pace{bench.Ticking, bench.Idle, bench.Typical, bench.Bursting, bench.Hot, "all"} {
		var columns [6][]float64
		for _, f := range a.failovers {
			for i, value := range []float64{f.Age, f.Noticed, f.Ran, f.Heard, f.Back, f.Lost} {
				if f.Pace == pace || pace == "all" {
					columns[i] = append(columns[i], value)
				}
			}
		}
		if len(columns[0]) == 0 {
			continue
		}
		row := []string{fmt.Sprintf("%s (%d)", pace, len(columns[0]))}
		for _, values := range columns {
			slices.Sort(values)
			row = append(row, fmt.Sprintf("%.1f, %.1f, %.1f", values[rank(0.5, len(values))-1], values[rank(0.9, len(values))-1], slices.Max(values)))
		}
		cells(w, row...)
	}
}

// rank returns how many of n make up a share.
func rank(share float64, n int) int { return int(math.Ceil(share * float64(n))) }

// spent returns the seconds that the successor spent in each state, from the death until the agent was both heard and back.
func (a account) spent(f bench.Failover) map[string]float64 {
	seconds, all := map[string]float64{}, a.machines[f.To]
	for i := 1; i < len(all); i++ {
		from, to := max(all[i-1].At.Sub(f.Died).Seconds(), 0), min(all[i].At.Sub(f.Died).Seconds(), max(f.Back, f.Heard))
		if from >= to {
			continue
		}
		state := forOthers
		switch r := between(all[i-1], all[i]); {
		case to <= f.Noticed:
			state = forLease
		case r.Busy+r.Stolen >= saturated*(r.Busy+r.Stolen+r.Idle):
			state = computing
		case r.link() >= saturated*a.linkRate:
			state = sending
		case r.DiskBusy >= saturated:
			state = onDisk
		case from >= f.Ran && to <= f.Heard:
			state = forCommit
		}
		seconds[state] += to - from
	}
	return seconds
}

// shares prints what the successors did, for the nine tenths of failovers that lost least and for the rest.
func (a account) shares(w io.Writer) {
	header(w, slices.Concat([]string{"The successor was", "Mean (s)"}, states)...)
	most := rank(0.9, len(a.failovers))
	for i, part := range [][]bench.Failover{a.failovers[:most], a.failovers[most:]} {
		seconds, total := map[string]float64{}, 0.0
		for _, f := range part {
			for state, s := range a.spent(f) {
				seconds[state], total = seconds[state]+s, total+s
			}
		}
		if total == 0 {
			continue
		}
		row := []string{[]string{"Up to 90%", "The last tenth"}[i], fmt.Sprintf("%.1f", total/float64(len(part)))}
		for _, state := range states {
			row = append(row, fmt.Sprintf("%.0f%%", 100*seconds[state]/total))
		}
		cells(w, row...)
	}
}

// last prints the failovers of the last tenth.
func (a account) last(w io.Writer) {
	header(w, "Agent", "Death", "Lost", "Age", "First turn", "Heard", "Back", "Successor", "It took", "It was mostly")
	for _, f := range slices.Backward(a.failovers[rank(0.9, len(a.failovers)):]) {
		row, siblings, seconds := []string{f.Agent, f.Died.Format(time.TimeOnly)}, 0, a.spent(f)
		for _, value := range []float64{f.Lost, f.Age, f.Ran, f.Heard, f.Back} {
			row = append(row, fmt.Sprintf("%.1f", value))
		}
		for _, other := range a.failovers {
			if other.To == f.To && other.Died.Equal(f.Died) {
				siblings++
			}
		}
		mostly := slices.MaxFunc(states, func(x, y string) int { return cmp.Compare(seconds[x], seconds[y]) })
		cells(w, append(row, f.To, fmt.Sprint(siblings), mostly)...)
	}
}

// roles prints the mean machine of each role, from the first death to the last.
func (a account) roles(w io.Writer) {
	byTime := func(x, y bench.Failover) int { return x.Died.Compare(y.Died) }
	first, last := slices.MinFunc(a.failovers, byTime).Died, slices.MaxFunc(a.failovers, byTime).Died.Add(10*time.Second)
	header(w, "Mean machine", "Cores busy", "Withheld", "Disk busy", "Read (MB/s)", "Written", "Sent", "Received", "Cores by program")
	for _, role := range []string{"worker", "store", "controller"} {
		var sums [7]float64
		count, cores := 0.0, map[string]float64{}
		for name, all := range a.machines {
			all = slices.DeleteFunc(slices.Clone(all), func(r reading) bool { return r.At.Before(first) || r.At.After(last) })
			if !strings.HasPrefix(name, role) || len(all) < 2 {
				continue
			}
			r := between(all[0], all[len(all)-1])
			for i, value := range []float64{r.Busy, r.Stolen, r.DiskBusy, r.Read / 1e6, r.Written / 1e6, r.Sent / 1e6, r.Received / 1e6} {
				sums[i] += value
			}
			for _, r := range all {
				for program, seconds := range r.Programs {
					cores[program] += seconds / last.Sub(first).Seconds()
				}
			}
			count++
		}
		programs := slices.SortedFunc(maps.Keys(cores), func(x, y string) int { return cmp.Compare(cores[y], cores[x]) })
		programs = programs[:min(len(programs), 6)]
		for i, name := range programs {
			programs[i] = fmt.Sprintf("%s %.1f", name, cores[name]/count)
		}
		row := []string{role}
		for _, sum := range sums {
			row = append(row, fmt.Sprintf("%.3g", sum/count))
		}
		cells(w, append(row, strings.Join(programs, ", "))...)
	}
	fmt.Fprintf(w, "\nA link moved %.0f MB/s at most.\n", a.linkRate/1e6)
}
