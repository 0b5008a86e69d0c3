package main

import (
	_ "embed"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/test/check/chaos"
	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
)

//go:embed promises.md
var promiseList string

var (
	promiseRow = regexp.MustCompile(`(?m)^\| ([A-Z]\d+) \|.*\| (.*) \|$`)
	quotedName = regexp.MustCompile("`([\\w-]+)`")
	// outcomeLine finds the results of 'go test -v', and those of the scripts in this directory.
	outcomeLine = regexp.MustCompile(`(?m)^(?:--- (PASS|FAIL): (\w+) .*|(kept|BROKEN) +(\w+_\w+))$`)
)

// everyRule, in the list, stands for all the rules and errands of a run, but for the bound on pauses.
const everyRule = "Judge"

// A promise is a row of the list.
type promise struct {
	id              string
	judges, stories []string
}

func promises() (list []promise) {
	for _, row := range promiseRow.FindAllStringSubmatch(promiseList, -1) {
		p := promise{id: row[1]}
		for _, name := range quotedName.FindAllStringSubmatch(row[2], -1) {
			if p.judges = append(p.judges, name[1]); slices.Contains(chaos.Stories(), name[1]) {
				p.stories = append(p.stories, name[1])
			}
		}
		list = append(list, p)
	}
	return list
}

// An evidence is what one history or log shows, by the names in the list.
type evidence struct {
	isHistory bool
	faults    int
	cases     map[string]int
	failures  []failure
}

type failure struct{ judge, line string }

func evidenceOfHistory(source string, h *history.History, limits judge.Limits) evidence {
	v := judge.Judge(h, limits)
	e := evidence{isHistory: true, faults: len(h.Faults), cases: v.Cases}
	for _, n := range v.Checked {
		e.cases[everyRule] += n
	}
	for story, n := range h.Stories {
		e.cases[story] = n
	}
	for _, x := range v.Violations {
		e.failures = append(e.failures, failure{x.Rule, fmt.Sprintf("%s: %s: at %v, %s", source, x.Rule, x.At.Round(time.Millisecond), x.Text)})
	}
	return e
}

func evidenceOfLog(source, text string) evidence {
	e := evidence{cases: map[string]int{}}
	for _, m := range outcomeLine.FindAllStringSubmatch(text, -1) {
		name := m[2] + m[4]
		if e.cases[name]++; m[1] == "FAIL" || m[3] == "BROKEN" {
			e.failures = append(e.failures, failure{name, source + ": " + m[0]})
		}
	}
	return e
}

// verdict holds a promise against the evidence. If it names stories, only the histories count that have one of them.
func (p promise) verdict(all []evidence) (verdict string, total int, detail []string) {
	all = slices.DeleteFunc(slices.Clone(all), func(e evidence) bool {
		return e.isHistory && len(p.stories) > 0 && !slices.ContainsFunc(p.stories, func(story string) bool { return e.cases[story] > 0 })
	})
	broken, unjudged := false, false
	for _, name := range p.judges {
		var cases, failures int
		for _, e := range all {
			cases += e.cases[name]
			for _, f := range e.failures {
				if f.judge == name || name == everyRule && e.isHistory && f.judge != "pausesAreShort" {
					failures++
				}
			}
		}
		text := fmt.Sprint(name, " ", cases)
		if failures > 0 {
			text += fmt.Sprintf(" (%d FAILED)", failures)
		}
		detail, total = append(detail, text), total+cases
		broken, unjudged = broken || failures > 0, unjudged || cases == 0
	}
	switch {
	case broken:
		return "BROKEN", total, detail
	case total == 0:
		return "untested", total, detail
	case unjudged:
		return "in part", total, detail
	}
	return "kept", total, detail
}

// tabulate prints a verdict for each promise, and then every failure.
func tabulate(w io.Writer, list []promise, all []evidence) error {
	counts, faults := map[string]int{}, 0
	fmt.Fprint(w, "| Id | Verdict | Cases | Of each judge |\n|---|---|---|---|\n")
	for _, p := range list {
		verdict, total, detail := p.verdict(all)
		counts[verdict]++
		fmt.Fprintf(w, "| %s | %s | %d | %s |\n", p.id, verdict, total, strings.Join(detail, ", "))
	}
	var failures []failure
	for _, e := range all {
		faults, failures = faults+e.faults, append(failures, e.failures...)
	}
	fmt.Fprintf(w, "\n%d faults. Of %d promises, %d were kept, %d judged in part, %d untested and %d broken.\n",
		faults, len(list), counts["kept"], counts["in part"], counts["untested"], counts["BROKEN"])
	for _, f := range failures {
		fmt.Fprintln(w, f.line)
	}
	if len(failures) > 0 {
		return errBroken
	}
	return nil
}

func verdictsCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use: "verdicts FILE...", Short: "Give each promise of the manual a verdict, from histories and the output of tests", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, files []string) error {
			var all []evidence
			for _, file := range files {
				if strings.HasSuffix(file, ".json") {
					h, err := history.Load(file)
					if err != nil {
						return err
					}
					all = append(all, evidenceOfHistory(file, h, o.limits))
					continue
				}
				text, err := os.ReadFile(file)
				if err != nil {
					return err
				}
				all = append(all, evidenceOfLog(file, string(text)))
			}
			return tabulate(os.Stdout, promises(), all)
		},
	}
}
