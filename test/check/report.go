package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
	"github.com/stet-run/stet/test/check/record"
)

// shownViolations is how many are printed for each promise.
const shownViolations = 10

// prepare checks the options and makes the output directory.
func (o *options) prepare() (err error) {
	if o.actors < 1 || o.actors > 1000 {
		return fmt.Errorf("cannot run %d actors: use 1 to 1000", o.actors)
	}
	for _, kind := range o.special {
		if kinds := append(slices.Clip(history.Special), history.Locking, history.Hot, history.DurableStreams); !slices.Contains(kinds, history.Kind(kind)) {
			return fmt.Errorf("no kind of actor %.80q: use any of %s", kind, kinds)
		}
	}
	if o.dir == "" {
		o.dir, err = os.MkdirTemp("", "stet-check-")
		return err
	}
	if o.dir, err = filepath.Abs(o.dir); err != nil {
		return err
	}
	return os.Mkdir(o.dir, 0o700)
}

// load says what to run. If all actors start on one node, the special ones must be asked for.
func (o *options) load(cmd *cobra.Command, node string) record.Load {
	load := record.Load{Actors: o.actors, Node: node, Seed: o.seed}
	if node == "" || cmd.Flags().Changed("special") {
		for _, kind := range o.special {
			load.Special = append(load.Special, history.Kind(kind))
		}
	}
	return load
}

// finish saves and judges a history, if there is one.
func (o *options) finish(h *history.History, faultFile string) error {
	if h == nil {
		return nil
	}
	path := filepath.Join(o.dir, "history.json")
	fmt.Println("history:", path)
	return errors.Join(h.Save(path), o.conclude(h, faultFile))
}

// conclude prints the verdict on a history, with the faults in the file if one is named.
func (o *options) conclude(h *history.History, faultFile string) error {
	if faultFile != "" {
		f, err := os.Open(faultFile)
		if err != nil {
			return err
		}
		defer f.Close()
		if err := h.ReadFaults(f); err != nil {
			return fmt.Errorf("%s: %w", faultFile, err)
		}
	}
	v := judge.Judge(h, o.limits)
	if report(os.Stdout, h, v); len(v.Violations) > 0 {
		return errBroken
	}
	return nil
}

func report(w io.Writer, h *history.History, v *judge.Verdict) {
	var replies, acks, beats int
	for _, a := range h.Actors {
		replies, acks, beats = replies+len(a.Replies), acks+len(a.Acks), beats+len(a.Beats)
	}
	fmt.Fprintf(w, "%d actors for %v: %d replies, %d acknowledged checkpoints, %d datagrams outside, %d failovers, %d handovers\n",
		len(h.Actors), h.Ended.Round(time.Second), replies, acks, beats, v.Failovers, v.Handovers)
	fmt.Fprintf(w, "%d faults%s\n", len(h.Faults), tally(h))
	failed := slices.DeleteFunc(slices.Clone(h.Errands), func(e history.Errand) bool { return e.Err == "" })
	fmt.Fprintf(w, "%d errands, %d of them with a step that failed openly\n", len(h.Errands), len(failed))
	fmt.Fprintf(w, "conversations under TLS that outlived their host: %d by default, %d with durable connections\n", outlived(h, history.Streaming), outlived(h, history.DurableStreams))
	for _, row := range []struct {
		name   string
		sorted []time.Duration
	}{
		{"pauses as actors saw them", v.Pauses}, {"pauses as workers reported them", v.OwnPauses},
		{"longest stops in outages", v.Stops}, {"silences around failovers", v.Recoveries},
		{"unheard runs that a read of the head has met", unheardTimes(h)},
	} {
		at := func(q float64) time.Duration { return judge.Quantile(row.sorted, q).Round(100 * time.Microsecond) }
		fmt.Fprintf(w, "%d %s: median %v, p99 %v, longest %v\n", len(row.sorted), row.name, at(0.5), at(0.99), at(1))
	}
	for p := judge.Durable; p < judge.Promises; p++ {
		broken := slices.DeleteFunc(slices.Clone(v.Violations), func(x judge.Violation) bool { return x.Promise != p })
		switch {
		case len(broken) > 0:
			fmt.Fprintf(w, "BROKEN    %s: %d violations\n", p, len(broken))
		case v.Checked[p] == 0:
			fmt.Fprintf(w, "untested  %s\n", p)
		default:
			fmt.Fprintf(w, "kept      %s: %d cases\n", p, v.Checked[p])
		}
		for _, x := range broken[:min(len(broken), shownViolations)] {
			fmt.Fprintf(w, "            at %v (%s) %s\n", x.At.Round(time.Millisecond), h.Began.Add(x.At).Format(time.TimeOnly), x.Text)
		}
	}
}

// outlived counts the conversations on which an actor of a kind was heard again after its host had been killed.
func outlived(h *history.History, kind history.Kind) (count int) {
	for _, a := range h.Actors {
		for _, f := range h.Faults {
			before := slices.IndexFunc(a.Replies, func(r history.Reply) bool { return r.End > f.Start }) - 1
			if a.Kind != kind || f.Kind != "kill" || before < 0 || a.Instances[a.Replies[before].Epoch].Node != f.Node {
				continue
			}
			if slices.ContainsFunc(a.Streams, func(s history.Stream) bool { return s.Start < f.Start && s.Heard > f.Start+time.Second }) {
				count++
			}
		}
	}
	return count
}

// unheardTimes returns, sorted, the time from each read of a head that names an instance, but lacks its generation, to that instance's first word.
func unheardTimes(h *history.History) (times []time.Duration) {
	for _, a := range h.Actors {
		for epoch, in := range a.Instances {
			claim := slices.IndexFunc(a.Heads, func(head history.Head) bool { return head.Epoch == epoch && head.Generation < in.Generation })
			word := slices.IndexFunc(a.Words, func(w history.Word) bool { return w.Epoch == epoch })
			if claim >= 0 && word >= 0 {
				times = append(times, a.Words[word].At-a.Heads[claim].End)
			}
		}
	}
	slices.Sort(times)
	return times
}

// tally counts the faults by role and kind.
func tally(h *history.History) string {
	counts := map[string]int{}
	for _, f := range h.Faults {
		counts[h.Roles[f.Node]+" "+f.Kind]++
	}
	var text strings.Builder
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, ", %d %s", counts[kind], kind)
	}
	return strings.Replace(text.String(), ",", ":", 1)
}
